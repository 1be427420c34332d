# cellar-2: a clock that was behind brought an old disk cap back

State: fixed.

A model tester found it in the fix of [warden-6](warden-6.md). It was never released. A collector started a day behind, and 784 of 4,392 final rows were left.

**Cause.** Expiry went by the version in force at the collector's own time.

**Fix.** Each limit is the most generous of that version and all later ones.

**Test.** `Retention.AClockThatIsBehindBringsNoOldCapBack`.
