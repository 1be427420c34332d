# K28: A healthy tap was named after a change of the network file

State: fixed.

The project's simulation found it: seeds 14009637, 14019135, 14028774 and 32005377 had an untrue `tap_missed_packets` at the near tap.

**Cause.** When the far stage is down, twins are paired with a later one. If that ran other keys for a moment, all its packets were strangers in known flows.
The ledger drops such strangers, but compares the settings of the segment's stages, not those of the two that it is given.

**Fix.** No leak is looked for between other stages than the segment's unless they run alike. No cost. Two of the four seeds still replayed, and now pass.
The `skewed` seed 15000341 was not traced.

**Test.** `OtherTraffic.ALaterStageWithOtherKeysShowsNoLeak`.
