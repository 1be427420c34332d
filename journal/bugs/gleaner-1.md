# gleaner-1: loss is hidden when a hub sends the same data as its spoke (P42, P47)

State: fixed, but for long outages of a lone flow with no IP IDs.

A model tester found it, and read the cause in the code.

No NAT. In a 10 s outage of the first leg, 700 of 1,000 drops are `packets_rewritten` in `wan`, and all 1,000 on the leg.
With --scattered, `wan` has the 178 losses and the leg has none. Heartbeats with one payload do it too. The release finds all.
Cause: 8b1e5a20's mark leaves the core alone, so the hub's own samples match by core and port. `has_lookalikes` has no
controls in an outage, and `doubt_steps_off_the_lane` (dacda0c9) has no such check.

**Fix.** A hub's trace counts for a packet only if the hub may have moved that packet, and its own taps say whether it may (`hub_sightings.cpp`). It did not if healthy taps never saw the packet come, or saw its flow leave unchanged beside the hub's like packets. `egress` and `ingress` no longer read such traces at all.

**Cost.** A verdict of `wan` or `end_to_end` that finds such a trace now waits for the hub's probes. Others still do not.

**Test.** `tests/finds/hubs/hub_sends_the_same_data.py`. `test_a_hub_that_sends_the_same_data_hides_no_loss` has each hop, and datagrams with no IP ID. No earlier test had two sites with one payload.

**Rejected.** Asking for the whole digest needs no hub, but IPv6 copies agree in all of it, and a NAT that changes IP IDs would read as loss.

**Failed attempt.** The first version took a healthy tap's word that a packet never came. A model tester gave that tap a leak, and a hub's NAT read as loss (miller-11). Its word now needs a second sign: another IP ID, or an outage of all that left in that slot. It never counts in a flow that is seen to be moved.

**Limit.** An outage inside the hub that outlasts the window, while the hub sends the same data, gives the captures of a NAT. It stays unknown.

**Second failed attempt.** A lone flow with no IP IDs, cut off before such a hub, had 0 of 500 losses found. So a trace said whether its datagram had an IP ID, and with none it was enough that the hub saw nothing of the path in that slot. That found all 500.
But a hub's NAT after an untapped circuit gives the same captures in every window, and a model tester got 1,200 false losses from it (mason-4). It was undone.

**Second fix.** Only the seconds before the outage differ, so the verdict reads those (`earlier_likes.cpp`). It is a second sign if the last two packets that arrived from that host to that server came beside their like. A leg cannot read so far back, and follows `wan`.
A first version went by flow, and found nothing where each datagram has a port of its own. A second took the trace of a heartbeat that the hub's NAT had moved for the like of another that crossed, and gave false loss. So an arrival counts only if no packet with its data is missing near it.

**What that costs.** A hub may send the same bytes, and then also take the flow in by an untapped circuit and translate it. Traces show one packet where there are two, so that reads as an outage. It did so for 3 s before, and now does for 12. In 400 model-made networks with such hubs, the losses found rose from 14,841 to 28,953, and the false ones from 6,140 to 6,772. The fix was kept because an outage beside such a hub takes fewer conditions.

**Third fix.** A probe lists a trace twice if two of a hub's addresses sent the datagram. Only one can be the hub's own, so a flow whose missing packets have such traces may have been moved. The test is in `test_nat_loss.py`.

**Fourth fix.** If the hub's NAT takes a flow just as the hub's own like stops, there is never more than one trace. Only the sender's address changes, and traces did not have it. A receiver now lists one datagram a batch from each of a hub's addresses and services again, with a tag of that address. A flow whose missing packets' data comes from a new address may have been moved. All four cases of `test_a_flow_is_not_lost_when_the_hubs_nat_takes_it_*` had false loss before.

Putting the address in every trace would double them, and their tag is taken by the port. The new traces are left out when those in transit fill half their room, so a busy hub's spoke still has the old answer. So does a NAT address that sends much other data on the same port, since the one datagram that is listed is then seldom the flow's.

**Two truths.** A NAT that takes over with the like's own address gives the captures of an outage, and is taken for one (`test_two_truths_an_outage_beside_a_like_*`).

**Left.** An outage beyond its first 12 s is unknown: `test_gleaner_1_*` in `tests/known/test_nat.py`.
