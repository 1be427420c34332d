# fresh4-2: TCP through a balancer was false loss where the taps see one direction

State: fixed.

A model tester found it. It was a regression of [thin-5](thin-5.md)'s fix, which took a lack of strange answers for proof that local segments were not the lane's.

**Fix.** That is no proof while nothing at all is delivered on the way back.

**Cost.** On such a lane a local upload can hide a blocked port's loss again.

**Test.** `test_tcp_through_a_proxy_is_not_loss_where_the_taps_see_one_direction`.
