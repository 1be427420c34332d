# record6-1: a dead sampled path with slow retries had 1 outage minute of 180

State: fixed. It is [fresh15-3](fresh15-3.md), which has the cause, the fix and what is left.

A second model tester found it, on real processes. That tester also judged that [fresh12-3](fresh12-3.md) had weakened [judge-5](judge-5.md)'s test. Its old case, a try in 30 s, is now an expected failure.

**Test.** `test_fresh15_3_an_outage_whose_senders_try_twice_a_minute_is_one_incident`.

**Since 0.6.0.** It ended with fresh15-3. The test is now `test_a_dead_path_is_one_outage_however_seldom_its_senders_try`.
