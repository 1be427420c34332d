# flows-7: answered traffic through a hub's NAT was never measured

State: partly fixed.

Found by a model tester. All 10,000 packets were `address_moved`, 493 losses were hidden, and a healthy tap was called blind.

**Cause.** That of [flows-6](fixed/flows-6.md).

**Fix.** With its traces, the losses are found and the reasons are true. A hub traces what it sends too, since the first version blamed the last leg's loss on the hub.

**Cost.** As for flows-6.

**Test.** `test_only_what_is_dropped_is_lost_where_a_hubs_nat_moves_packets_to_its_own_lane`.

**Still open.** The packets that arrive are `packets_rewritten`, and not delivered. A trace has no time, and too few bits for the bound on false matches.

**Failed attempt.** A missing packet was delivered, untimed, if the far tap had a trace of all but its addresses and ports. The script then passed, with 9,507 delivered and 493 lost. But five tests in `test_two_truths.py` had their cut flows delivered, since a local host may send the same bytes.
Keeping to a hub's traces would leave the same error where [a hub sends the same data](gleaner-1.md) and drops the spoke's. It was not kept.
