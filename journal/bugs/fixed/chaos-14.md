# chaos-14: A hub with a NAT that receives a group and sends it on has an endless false outage

State: fixed.

A model tester found it, and read the cause in the code.

- **Wrong answer: false loss and double counts in final rows. Plain use.** P1, P2, P202, P277.
- **Trigger:** the hub is a receiver, and passes the group on under the source's declared public address.
- **Expected:** `ingress` only from the hand-off that brings the group.
- **Got:** each packet also enters at the exit, and is lost there: 894 lost of none. "Outage on the way into hub" is listed, and the metrics count it.
- **Repeats:** 2 of 2, and in both load runs with that layout (1 in 1 and `auto`).
- **Cause (read):** `OnwardCopies` (src/match/fate/twins/onward.cpp) finds a going by comparing hop limits within one group and flow. The translated going is another flow, so it passes for an arrival.
- **Rule:** what a hub sends on does not enter it, under any name.
- **Elsewhere:** the hub's own `wan`, where those goings are strangers.

**Fix.** A sighting is a going if the same content came to the same group with a higher hop limit, under any source, and no edge saw this name.

**Test.** `tests/finds/multicast/forwarding_hub_with_a_nat.py`.
