# gleaner-1: loss is hidden when a hub sends the same data as its spoke (P42, P47)

State: fixed.

A model tester found it, and read the cause in the code.

No NAT. In a 10 s outage of the first leg, 700 of 1,000 drops are `packets_rewritten` in `wan`, and all 1,000 on the leg.
With --scattered, `wan` has the 178 losses and the leg has none. Heartbeats with one payload do it too. The release finds all.
Cause: 8b1e5a20's mark leaves the core alone, so the hub's own samples match by core and port. `has_lookalikes` has no
controls in an outage, and `doubt_steps_off_the_lane` (dacda0c9) has no such check.

**Fix.** A hub's trace counts for a packet only if the hub may have moved that packet, and its own taps say whether it may (`hub_sightings.cpp`). It did not if healthy taps never saw the packet come, or saw its flow leave unchanged beside the hub's like packets. `egress` and `ingress` no longer read such traces at all.

**Cost.** A verdict of `wan` or `end_to_end` that finds such a trace now waits for the hub's probes. Others still do not.

**Test.** `tests/finds/gleaner/gleaner-1.py`. `test_a_hub_that_sends_the_same_data_hides_no_loss` has each hop, and datagrams with no IP ID. No earlier test had two sites with one payload.

**Rejected.** Asking for the whole digest needs no hub, but IPv6 copies agree in all of it, and a NAT that changes IP IDs would read as loss.

**Failed attempt.** The first version took a healthy tap's word that a packet never came. A model tester gave that tap a leak, and a hub's NAT read as loss (miller-11). Its word now needs a second sign: another IP ID, or an outage of all that left in that slot. It never counts in a flow that is seen to be moved.

**Second failed attempt.** That narrowing lost the outage of a lone flow with no IP IDs: 0 of 500 losses were found. The test was given a second flow, which hid that, and a model tester rejected the change. It has its first form again.
A trace now says whether its datagram has an IP ID. If neither has, their agreement is no sign of a NAT, so it is enough that the hub saw nothing of the path in that slot.

**Limit.** An outage inside the hub that outlasts the window, while the hub sends the same data, gives the captures of a NAT, and stays unknown.
And a hub's NAT reads as loss if it carries all of a path, no datagram has an IP ID, and the hub's first tap misses all of it for over a window without saying so. Those are the test's own captures in its outage.
