# gleaner-2: a busy hub and one translated flow hide the loss of unrelated short flows (P42)

State: fixed.

A model tester found it, and read the cause in the code.

`auto`, 100 Mb/s, 2,000 packets/s with the hub. 87 of 93 drops of one-packet flows are `inconclusive`. The release finds 93.
Cause: once transit traces are shed, `!would_list_from_a_hub` (8b1e5a20) leads to `may_have_passed_untraced`, where any
rewriting on the lane excuses every flow with no match. Nothing shows that the hub moves packets off the lane.

**Fix.** A packet whose trace would have been shed is unknown only if another packet of the window shows that a hub moves this lane's packets (`excuse_untraced_at_hubs`). So that there is such a sign, each service of each of a hub's addresses now keeps one trace in a batch that sheds them.

**Cost.** Up to a 64th of the report budget, while hubs' traces are shed.

**Test.** `tests/finds/nat/busy_hub_beside_short_flows.py`.

**Failed attempt.** That alone lost a quiet flow whose NAT shares its address and service with a busy sender (miller-8). On a lane with any NAT, the hub's taps are now asked too: the packet is unknown if it came there, and was not seen to leave.

**Limit.** Where a hub does translate some of the lane's flows, and traces are shed, the loss of one-packet flows is still mostly unknown.
