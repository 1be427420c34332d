# surveyor-1: in a tunnel through a hub with one hand-off, a leg's outage is loss inside the hub

State: fixed.

A model tester found it, and read the cause in the code.

- **Severity:** medium. False loss in a hub, a carrier's loss hidden, and a healthy tap blamed. 0.7.0 does the same.
- **Promise:** P1, P47, P178. Plain use.
- **Shows:** two sites talk in GRE or VXLAN, which a hub routes back out by the hand-off that it came by. The second leg drops 1,200 packets. It has none sent, and the transit has 900 lost. With 5% loss on the first leg instead, that leg's losses are unknown as `tap_missed_packets`, and all the later steps are `repeats`. With no tunnel every row is right.
- **Cause:** a sample's hop limit is that of the inner packet (`sample.hop_limit`, src/packet/admission.h), and a hub lowers only the outer one. So coming and going pass for a tap's copies. For the same reason a hub with two hand-offs has its steps turned round if one's clock, with no source, is 0.3 ms off, and a failover leaves two seconds of a leg under the old hand-off.

**Test.** `tests/finds/tunnels/outage_through_a_hub_with_one_hand_off.py`, also with `--scattered`.

**Fix.** From level 2, a hub's samples carry the hop limit of a tunnel that runs from one end of the path to the other. A tunnel that ends at a hub still gives the inner one, which that hub lowers.

**Rejected.** Any tunnel that passes the hub: one that ends at a second hub would put the two in the wrong order.

**Left.** Below level 2 it is as before, since a hub's probes of two releases would disagree.
