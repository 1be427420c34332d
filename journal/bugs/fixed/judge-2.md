# judge-2: after a failover, a Blue that was up for under a fifth of the time stayed Red's

State: fixed.

A model tester found it, on real processes. It was left of [fresh8-4](fresh8-4.md): 4,000 packets were lost on Blue in Red's window, and the line was `met`.

**Cause.** No such minute had a say in the path's way, however much it delivered.

**Fix.** It has one if it delivered over ten samples, at least a twentieth of what the path last did, and all by one way. [fresh12-2](fresh12-2.md) narrowed that.

**First try.** It did not ask for one way. In random stories, a Red that flapped in its own window was then charged for it if a stray a minute came by Blue.

**Test.** `test_a_window_takes_no_flapping_of_the_carrier_that_a_path_failed_over_to`. [fresh8-4](fresh8-4.md) has what is left.
