# restart-blame: a handoff probe's restart hid the next second's loss as `tap_missed_packets`

State: fixed.

A model tester saw it once, beside an edge probe. On real processes it then showed at 11 of 11 restarts, with a new folder or the old one.

**Cause.** Packets that the sender's probe and the far edge probe saw, and the handoff probe did not, counted as its tap's misses even while it was not running.

**Fix.** Those that passed while it was absent are no evidence.

**A wrong first try** took only `not_capturing` for an absence. A slot with no batch can be `spool_lost` instead, by the order of events, and `upkeep` seed 15 of the simulation then hid a loss.
Both here and in the test for a trailing tap's overruns, all reasons for an absence now count alike.

**Not reproduced.** The tester also saw that reason for 2 s as an edge probe moved to another site. Eight such moves did not show it, so its cause is not known.

**Test.** `Blame.NotForWhatTheEdgeSawWhileTheProbeWasRestarted`.
