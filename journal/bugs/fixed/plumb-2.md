# plumb-2: the fix for outages behind a NAT gave false loss when its public subnet moved

State: fixed.

Found by a model tester. 550 of 1,497 delivered packets were lost. It was never released.

**Cause.** The first fix of [chaos-2](chaos-2.md) gave the public subnet all of the private one's counts, its direct traffic too.

**Fix.** Only paired samples count under the other name, each at its rate.

**Cost.** None known.

**Test.** `test_a_subnet_that_moves_and_answers_loses_nothing_though_the_tap_still_sees_its_other_name`.
