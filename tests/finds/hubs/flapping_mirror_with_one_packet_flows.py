#!/usr/bin/python3 -B
# bug: sawyer-3
"""A hub turns a group round on one hand-off, whose mirror flaps, 0.6 s on and 0.6 s off. The first leg takes 10 ms and
drops nothing, and the second takes 30 and drops a tenth. The first gets that loss, and the whole path's delay.
--short: unicast flows of one packet. --control: one long unicast flow. --live: a cluster."""
import sys

from rig.group_through_a_hub import B_RECEIVES, CONTROL, GROUP, flap, main, total, udp, via_c


def body():
    n = via_c(["a-h1", "c-h1", "b-h1"], seconds=16, more=B_RECEIVES)
    is_short = "--short" in sys.argv and not CONTROL
    to = "10.2.0.10" if CONTROL or is_short else GROUP
    for k, t in enumerate(n.times(400, start=-3)):
        packet = "10.1.0.10", to, 20000 + k * is_short, 5000, n.random.randbytes(64)
        stops = [("a-h1", 0), ("c-h1", 0.01), ("c-h1", 0.0102), ("b-h1", 0.04)]
        for hop, (tap, later) in enumerate(stops if k % 10 else stops[:3]):
            n.see(tap, t + later + n.random.random() * 1e-4, udp(*packet, ident=k, ttl=64 - 2 * hop))
    flap(n, "c-h1", 0.6, 0.6)
    rows = [row for row in n.rows() if (row["segment"], row["from"]) == ("leg", "a-h1") and row["time"] - n.t0 >= 5]
    got, slowest = total(rows, "leg"), max(row["delay_us"]["max"] or 0 for row in rows if row["delay_us"])
    assert got["delivered"] > 3000
    return got["lost"] or slowest > 11_000, f"the first leg has {got['lost']} lost, and takes up to {slowest} µs"


main(body)
