#!/usr/bin/python3 -B
# bug: plumb-1
"""With no NAT, under `auto`, dropped pings are inconclusive. --control: a fixed rate."""
from rig.pings import A, bg, fates, ping
from rig.sampled_sites import CONTROL, World, ip, main, network


def case(c):
    w = World(24)
    bg(w, 1500)
    for k in range(4):
        ping(w, A, ip(f"10.2.0.{k+20}"), 20, lambda t: w.luck.random() < 0.2)
    k = fates(c, w, network(2 if CONTROL else "auto", (10, 10)))
    return k["unknown"] > k["lost"] / 100, f"a fifth of the pings were dropped: {dict(k)}"


main(case)
