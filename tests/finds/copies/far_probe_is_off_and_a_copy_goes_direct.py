#!/usr/bin/python3 -B
# bug: sawyer-15
"""Each packet takes Blue through a hub, after 50 ms in the source's router, and Red direct. Blue's first leg and Red
each drop a tenth. While b's probe on Blue is off, the leg to it has loss, though it drops nothing. --control: no probe
is off. --live: a cluster."""
from rig.group_through_a_hub import CONTROL, main, of, stop, udp, via_c

CIRCUITS = {"a-h1": "one", "c-h1": "one", "c-h2": "two", "b-h1": "two", "a-h2": "three", "b-h2": "three"}
BLUE = ("a-h1", 0.05), ("c-h1", 0.09), ("c-h2", 0.0902), ("b-h1", 0.13)
RED = ("a-h2", 0), ("b-h2", 0.01)


def body():
    carriers = {tap: "Red" if tap in dict(RED) else "Blue" for tap in CIRCUITS}
    n = via_c(CIRCUITS, seconds=17, carriers=carriers, circuits=CIRCUITS)
    for k, t in enumerate(n.times(60)):
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 4, 5000, n.random.randbytes(64)
        for way in BLUE, RED:
            is_dropped = t > 7 and n.random.random() < 0.1
            for hop, (tap, later) in enumerate(way[:1] if is_dropped else way):
                n.see(tap, t + later + n.random.random() * 1e-4, udp(*packet, ident=k, ttl=64 - hop))
    if not CONTROL:
        stop(n, "b-h1")
    got = of(n.rows(), "leg", "c-h2")
    assert got["sent"] > 500
    return got["lost"], f"the last leg dropped nothing; it says {got}"


main(body)
