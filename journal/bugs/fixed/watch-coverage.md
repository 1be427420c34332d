# watch-coverage: a thin watch's coverage is too low where its path has hardly any samples

State: fixed.

A model developer found it, on real processes. A watch at 1 in 1 had a packet every 10 s, on a path sampled at 1 in 4,096. The sending probe was off for 40 s of 1,000.
Coverage was 70.6% for a true 96%, so the line was `inconclusive`. It errs only on that side.

**Cause.** It is what is left of [auditor-4](auditor-4.md). Blind seconds are weighed against the path's timeline, which bridges silences between the path's own samples. A second with only a watch's samples counts once, and the silence around it not at all.

**A try, undone.** A watch's blind seconds were weighed against the whole period, and the test passed. But the traffic then has no say: by that sum, a flow that ran for 100 s of the 1,000, with 40 of them blind, has 96% for a true 60%.
That would trade a false `inconclusive` for a false `met`.

**Not tried.** A new state in the timeline for such seconds, which changes the format of roll-ups.

**Test.** `test_watch_coverage_weighs_blind_seconds_against_all_of_a_thin_watchs_time`.

**Since 0.6.0.** [Each second records](../../second-states.md) whether its packets got through, a watch's included, so the path's timeline spans the watch's time. The test has moved to `tests/system/test_availability.py`.
