#!/usr/bin/python3 -B
# bug: thatcher-16
"""A hub turns packets round on one hand-off, whose mirror flaps, 0.6 s on and 0.6 s off. The first leg takes 10 ms and
drops nothing, and the second takes 30 and drops a tenth. What the mirror misses gives the first leg that loss, and the
whole path's delay. --control: it misses as many frames at random. --live: a cluster."""
from pathlib import Path

from rig.flapping_taps import CONTROL, Net, flap, main, total, udp


def body():
    n = Net("a-h1 c-h1 b-h1", seconds=16)
    n.text = n.text.replace('name = "a"\n', 'name = "a"\nvia = ["c"]\n')
    Path(n.config).write_text(n.text)
    for k, t in enumerate(n.times(400, start=-3)):
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 3, 5000, n.random.randbytes(64)
        stops = [("a-h1", 0), ("c-h1", 0.01), ("c-h1", 0.0102), ("b-h1", 0.04)]
        for hop, (tap, later) in enumerate(stops if k % 10 else stops[:3]):
            n.see(tap, t + later + n.random.random() * 1e-4, udp(*packet, ident=k, ttl=64 - 2 * hop))
    if CONTROL:
        n.frames["c-h1"] = [one for one in n.frames["c-h1"] if n.random.random() < 0.5]
    else:
        flap(n, "c-h1", 0.6, 0.6)
    rows = [row for row in n.rows() if (row["segment"], row["from"]) == ("leg", "a-h1") and row["time"] - n.t0 >= 5]
    got, slowest = total(rows, "leg"), max(row["delay_us"]["max"] for row in rows if row["delay_us"])
    assert got["delivered"] > 3000
    return got["lost"] or slowest > 11_000, f"the first leg has {got['lost']} lost, and takes up to {slowest} µs"


main(body)
