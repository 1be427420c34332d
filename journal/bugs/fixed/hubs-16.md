# hubs-16: an outage's incident lasted until failback

State: fixed.

A model tester found it, on real processes of 0.7.0. An outage of 5 s was listed as 115 s.

**Cause.** The silence after the failover was taken for senders that backed off.

**Fix.** A move of that row's traffic ends the silence.

**Test.** `test_a_move_to_another_carrier_ends_an_outage`.
