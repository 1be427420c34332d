# plumb-3: a client behind a carrier's NAT gave false loss when its server's subnet moved

State: fixed.

Found by a model tester. 1,263 of 1,671 delivered packets were lost. It was never released.

**Cause.** The first fix of [cases-5](cases-5.md) let traced packets vouch for their whole subnet.

**Fix.** They do not while a sampled answer from that subnet has neither a pair nor a trace.

**Cost.** One such stray answer makes the outage of cases-5 unknown for its window.

**Test.** `test_a_subnet_that_moves_and_answers_loses_nothing_though_the_tap_still_sees_its_other_name`.
