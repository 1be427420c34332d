# waiting-seed-2: A leg counts one packet too many while its hub follows a newer file than both ends

State: fixed.

Found by the simulation: `simulate --mode waiting --seeds 2`. Both ends are cut off while the network file changes six times. One second's leg from the hub has 6 sent, all unknown as `settings_differ`, where 5 were sent. Nothing is called lost.

**Cause.** A hub's probes count as blind while their settings differ from the source's. So a packet that the hub saw only once might have come unseen, and was given the role that is usual at that probe: going.
Our first guess, that it was counted in a neighbouring second, was wrong.

**Fix.** If all of the hub's probes differ, none has missed what another kept, and the packet ends in the hub.

**Failed attempt.** Giving such a packet either role made `sent` right, but left a repeat in both directions' legs where there was no copy.

**Test.** `Simulation.CountsNoPacketInTheWrongLegWhileAHubFollowsANewerFileThanBothEnds`.
