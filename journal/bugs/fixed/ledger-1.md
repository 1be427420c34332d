# ledger-1: over 64 restarts of a probe that was out of reach left rows waiting

State: fixed.

A model tester found it, on real processes. Rows waited 6 hours for a probe that had sent everything.

**Cause.** Runs that were never heard were folded into one before their folder's first run. Folded gaps count only for a folder whose first run is among them.

**Fix.** Runs are folded in the order of their incarnations, and the current one never.

**Test.** `Closing.TheGapsOfManyRunsThatWereNeverHeardAllCount`.
