# fresh15-3: one outage of 30 minutes was up to 17 incidents, and 0.17 outage minutes

State: fixed.

Two model testers found it, on real processes. It was a regression of [fresh12-3](fresh12-3.md)'s fix. A sampled path was dead, and its senders tried once in 4 to 10 s.

**Cause.** Packets had to vanish in a third of the seconds to carry an outage on to its next lost sample.

**Fix.** One second in 15 is enough. In fresh12-3's case they vanish in one in 25. This joins nothing that was not joined before fresh12-3's fix.

**Cost.** Two outages are joined again if a path that works between them has no sample delivered, and loses a packet in one second in 15.

**Left.** Slower tries still split an outage, since a timeline cannot tell them from slight loss.
An incident also still ends at its last lost sample, as in [judge-5](judge-5.md). At 1 in 256, with a try in 4 s, six outages of 30 minutes gave 134 outage minutes, where they had given 1.
At 1 in 64, with a try in 5 s, four runs gave 2, 2, 6 and 7 incidents, and 21 to 27 outage minutes. Before fresh12-3's fix it was 1 to 6 incidents.

**Tests.** `Timeline.PacketsThatVanishShowAnOutageFromOneLostSampleToTheNext`. What is left: `test_fresh15_3_an_outage_whose_senders_try_twice_a_minute_is_one_incident`.

**Since 0.6.0.** [Each second records](../../second-states.md) whether its packets got through, so an outage lasts until one does, and takes in the tries around its lost samples.
The tests are now `Timeline.TriesShowOneOutageHoweverFarApartWithinTheLongestSilence` and `test_a_dead_path_is_one_outage_however_seldom_its_senders_try`.
That closed what was left, but for tries over 120 s apart, which docs/incidents.md lists as missed.
