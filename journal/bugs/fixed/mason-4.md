# mason-4: datagrams with no IP ID are lost through a hub's NAT, if the hub does not see them come (REGRESSION)

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** high. False loss of a whole path.
- **Promise:** P1, P49. Plain use.
- **Shows:** IPv6 datagrams come to a hub in a tunnel or by an untapped circuit, and leave with the hub's address. All 1,200 arrive, and all are lost. Before 702f34cc they were `packets_rewritten`. A hub's tap that stops showing them midway gives 304 lost.
- **Cause:** in `HubSightings::may_have_moved` (src/match/fate/loss/hub_sightings.cpp), a slot in which the hub saw none of the lane's packets is now its own second sign, if the datagram has no IP ID. So the far tap's trace of the very same bytes is overruled.

**Test.** `tests/finds/nat/no_ip_id_through_a_hub.py`.

**Fix.** That rule is undone, so the rest of [gleaner-1](../gleaner-1.md) is open again. `test_datagrams_with_no_ids_that_a_hub_sends_and_never_saw_come_need_a_second_sign` has both truths.
