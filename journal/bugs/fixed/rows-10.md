# rows-10: A tunnel or load balancer hid all of a carrier's loss, and a healthy tap was blamed

State: fixed.

A model tester found it, through a cluster: `wan` had 0 lost and 107 unknown, with `tap_missed_packets`.

**Cause.** Any packet that one stage had and the other lacked counted as a miss, and several hosts were proof.

**Fix.** A leak takes no notice of flows. Hop samples now carry a flow tag, for 2 bytes each. Only misses in flows that the tap sees can convict it. Other lacked packets
raise suspicion unless they keep away from those flows, or the lane's own packets would have shown a leak of that size (`spares_known_flows`).
A tap that does lack whole flows is left to [field-1](field-1.md)'s rule.

**Wrong guess.** Doubting every flow with no match, whenever there are such packets, would hide most loss: at 1 in 16 most flows have none.

**Tests.** `OtherTraffic.*`.
