# again-7: with most probes down, a cold start held the others' rows for over 10 s

State: fixed.

A model tester found it, on real processes. The fix of [K4](../K4.md) caused it, and the status did not tell of the wait.

**Fix.** Witnesses are awaited for 8 s, and the status lists that as a problem meanwhile. **Cost.** One that takes longer to dial is heard too late.

**Test.** `Rollback.APlainRestartWaitsForHalfOfTheProbesAndIsOverWithinTenSeconds`.
