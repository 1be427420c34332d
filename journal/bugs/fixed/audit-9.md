# audit-9: time after all streams had ended and were retired still turned final as no traffic

State: fixed.

A model tester found it, on real processes, in what the fix for [ledger-3](ledger-3.md) had left.

**Cause.** The end of all input ended each probe's term, and the retirement then let a reader of minutes close that time with no rows.

**Fix.** A retired probe's term goes on.

**Test.** `Silences.TimeInWhichAllStreamsHadEndedAndWereRetiredGetsBlindRows`.
