# merged-in-tunnels: a frame that offload merged inside a tunnel counts as one segment, or gives false loss

State: fixed.

A model tester reported it with no script. Trying each wrapping, tap and kind of merge showed four faults.

| Frame | What happened | Cause |
|---|---|---|
| Tenants' segments joined, at the far tap | 400 of 1,500 packets were lost | The tunnel gives the flow, which is UDP or GRE, and `offload` excused only flows of TCP |
| The same at the near tap | They counted as one, and the tap was `tap_missed_packets` or `inconclusive` | The same test, for strangers |
| Whole VXLAN or Geneve datagrams joined under one UDP header | All but the first passed unseen | The first packet inside looks ordinary |
| An outer IP length of 0, under 64 KiB | The frame was `malformed` | Only TCP was allowed that |

**Fix.** A tunnel's flow may hold either protocol. A frame is merged if its tunnel has no length, or if the tunnel's header comes again after the packet.
Length alone would not do for that, since a mirror's frame may have a long trailer. Where the capture is cut before that point, the length decides.

**Left.** As for plain packets, frames under 16 KiB that both taps merge alike count as one ([K34](../K34.md)).

**Test.** `tests/system/test_merged_in_tunnels.py`.
