# K49: A healthy path that works in bursts is never `met` unless sampled 1 in 1

State: no broken promise.

Found by the project's own runs. A busy sampled path's pause is suspect time, so its line is `inconclusive`. It is never `breached`, and raises no alert and no incident.

The promise says when a line may be `met`, and not when it must be. This is the other side of [K48](fixed/K48.md): senders back off in an outage, and sampling can miss the few packets that they still send.

**Considered.** Ending the doubt where the probe counted no packet at all. That is what 1 in 1 does. Stored seconds do not keep that count, so it needs a new format.

It was first listed as having no fix. A model tester showed that the test for that compared two runs with the same packets, and could not fail. The test is gone. So is the expected failure that asked for `met`, since nothing promises that.

**Test.** `test_a_healthy_path_that_works_in_bursts_is_never_breached_and_has_no_incident`.
