# ledger-2: probes that spooled out of reach after their streams had ended passed for no traffic

State: fixed.

A model tester found it, on real processes. The answer had no rows and named nothing.

The cause, fix and test are those of [ledger-3](ledger-3.md).
