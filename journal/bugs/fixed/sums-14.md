# sums-14: a hub's second carrier was `met`, though it carried a tunnel that nobody saw into

State: fixed.

A model tester found it, on real processes of 0.7.0. A third of the tunnel was lost, and the report had no line for it.

**Cause.** Unseen packets were given only to the source's carriers. No test had a tunnel through a hub.

**Fix.** Each carrier by which the file lets the path leave a hub gets a line, and legs from hubs count the unseen packets. What a hub sends beyond what the source was seen to send is taken off, for a tunnel that ends there.

**Test.** `test_a_tunnel_is_unseen_on_every_carrier_that_it_may_cross`. A tunnel that ends at a hub has no test.
