# K49: A healthy path that works in bursts is never `met` unless sampled 1 in 1

State: no fix.

Found by the project's own runs. A busy sampled path's pause is suspect time, so its line is `inconclusive`. It is never `breached`, and raises no alert and no incident.

It is the other side of [K48](K48.md). A pause, and an outage in which the sender is held back, give the same captures, so one verdict must serve both. Calling it `met` would call that outage `met`.

**Considered.** Ending the doubt where the probe counted no packet at all. That is what 1 in 1 does, and it is just that outage.

**Test.** `test_a_pause_and_an_outage_in_which_nothing_is_sent_give_the_same_captures` builds both.
