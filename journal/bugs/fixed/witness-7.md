# witness-7: a follower skipped the rows of the time in which it waited for a frozen collector

State: fixed.

A model tester found it, on real processes of 0.7.0. It skipped 37 of 40 seconds.

**Cause.** The first collector that answered fixed its start.

**Fix.** If the first answer takes over 1 s, the start is moved back by that time.

**Test.** `test_the_wait_for_a_first_answer_skips_no_rows`.

The first fix allowed 5 s, since a page may wait 2 s for rows. The first request now does not wait.
