# thinned-outage: under `auto`, a NAT hid part of an outage

State: fixed for whole outages.

Found by the first 200 mixes of `scenarios/nat_mix.py`, beside the same mixes with no NAT. One path's flow rows hid 133 of 155 losses.

**Cause.** On a lane that translates, a packet beyond the even sample was unknown unless its flow had a match, since the far probe might have thinned it under another name. In an outage no flow has one.

**Fix.** Probes count every packet of a path. If the far ones counted none while the packet was due, it came under no name (`nothing_came_when_due`).

**Cost.** None.

**Test.** `test_an_outage_of_thinned_flows_through_a_nat_is_loss`.

**Left.** At an outage's edges, and under partial loss, such packets may still be unknown (B77). `auto-hidden-loss-behind-a-nat.toml` showed it, but now meets its goals on its own seed and on 17 to 32, and we did not trace why.

In 1,000 fresh mixes (`nat_mix.py --first 440000`) no loss was false. Of the owed loss, 99.80% was found, and 99.999% in the same mixes with no NAT.

**Failed attempt.** One match of the flow, before or after the packet, was taken to show its name at the far stage. That found no more loss: 64 of 65 in that mix, and 99.953% of what was owed in 100 fresh ones, both with and without it. It was not kept.

**Rejected, by argument.** Doubting only the rates of names that no pair shows would find more. But the far probe lists flows by short hashes, and a known flow that shares one would turn the translated flow's packets into false loss.
