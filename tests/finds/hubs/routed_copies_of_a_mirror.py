#!/usr/bin/python3 -B
# bug: sawyer-11
"""The mirror at a hub's way in shows each packet twice, the second time routed. From 7 s the hub drops all. That is
then lost on a leg from the way in, whose circuit leads only back to the source. --control: the mirror makes no copies.
--live: a cluster."""
from rig.group_through_a_hub import ACROSS_C, CONTROL, at_b, main, udp, via_c


def body():
    n = via_c(ACROSS_C, seconds=18, carriers=ACROSS_C, circuits=ACROSS_C)
    for k, t in enumerate(n.times(50)):
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 3, 5000, n.random.randbytes(64)
        stops = [("a-h1", 0, 64), ("c-h1", 0.01, 62)] + [("c-h1", 0.01003, 61)] * (not CONTROL)
        for tap, later, ttl in stops + [("c-h2", 0.0102, 61), ("b-h1", 0.03, 59)] * (t < 7):
            n.see(tap, t + later, udp(*packet, ident=k, ttl=ttl))
    rows = n.rows()
    assert at_b(rows, "wan")["lost"] > 500
    lost = at_b(rows, "leg")["lost"]
    return lost, f"only the hub dropped packets; the legs lose {lost}, and the transit {at_b(rows, 'transit')['lost']}"


main(body)
