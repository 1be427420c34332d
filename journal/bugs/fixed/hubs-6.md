# hubs-6: a maintenance window at a hub, or between hubs, was not left out

State: fixed.

A model tester found it, on real processes of 0.7.0. It is also hubs-17, sums-3 and sums-4. Carriers were `breached` for loss inside their windows.

**Cause.** A window was compared with the path's ends and their carriers. No test had a window and a hub.

**Fix.** `hub_windows.cpp` reads the legs around the window, and takes those that touch its site and carrier, with the `wan` and `end_to_end` that lead over them. A leg that may lead to several sites is in doubt.

`wan` and the first leg enter at one probe, so leaving out that probe would excuse the first carrier in the second's window. A new field would change the evidence's layout. So an exclusion names the entrance as `probe/segment`. 0.7.0 finds no such probe, and counts that time as it always did.

**Test.** `test_a_window_takes_its_own_leg_and_the_whole_way_but_no_other_leg`.

**Cost.** With hubs, one more query for each window, and a second reading of the period.

**Also fixed: a window of an end's only carrier took all legs of the path.** So did a carrier's window at one end, and both hid other carriers' breaches. The exclusions that go by a path's ends now leave a carrier's legs to `hub_windows.cpp`. A window of a whole end site still takes the whole path, as the manual says. Reports of 0.7.0 are proved by the old rule.
