# K90: The simulation's check of reasons had no unit test

State: fixed.

Recorded from the project's own runs and reading, up to 0.5.0.

`Troubles.AReasonMayLieAsMuchFurtherOffAsTheProbesSaidThatTheirClocksMayBe` now has it. The check still goes by the errors that probes state,
since those are what a verdict reads by. Late heartbeats are back on the beat ([K87](K87.md)). The five bounds of `AnchoredSites` stay as [checker-changes](../../checker-changes.md) judged them.
