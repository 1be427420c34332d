#!/usr/bin/python3 -B
# bug: thatcher-19
"""Site b takes a group's shared tree by Red, and one sender by name on Blue. At 7 s it prunes that, and takes it back
on the shared tree, but Red drops all of that sender. `wan` has no such loss. --control: b takes it back by name.
--live: a cluster."""
from rig.group_on_two_circuits import ANY, FIRST, SECOND, named, network, pim, send
from rig.flapping_taps import CONTROL, main, total


def body():
    n = network()
    pim(n, "c-h2", -1.5, [ANY])
    pim(n, "b-h2", -1.5, [ANY])
    pim(n, "b-h1", -1.5, [named(FIRST)])
    pim(n, "b-h1", 7, prunes=[named(FIRST)])
    pim(n, "b-h2", 6.98, [named(FIRST) if CONTROL else ANY])
    send(n, FIRST, lambda t: "b-h1" if t < 7 else "c-h2 b-h2", lambda t, tap: tap == "b-h2")
    send(n, SECOND, lambda t: "c-h2 b-h2")
    for way in "a-h1 b-h1", "b-h1 a-h1":
        n.background(way, pps=30, hops=3)
    rows = [row for row in n.rows() if row["dst_site"] == "b" and row["time"] - n.t0 >= 10]
    got = total(rows, flow=lambda flow: flow["src"] == FIRST)
    return got["lost"] < 450, f"Red dropped about 500 packets; wan says {got}"


main(body)
