#!/usr/bin/python3 -B
# bug: thatcher-17
"""For 14 s a hub holds every packet for 4 s, and the next leg drops a fifth throughout. That leg has none of those
packets, nor their loss, and gives no reason. --control: the first leg holds them instead. --live: a cluster."""
from pathlib import Path

from rig.flapping_taps import CONTROL, Net, main, total, udp


def body():
    names = {"a-h1": "Blue", "c-h1": "Blue", "c-h2": "Red", "b-h1": "Red"}
    n = Net(" ".join(names), seconds=28, carriers=names, circuits=names)
    n.text = n.text.replace('name = "a"\n', 'name = "a"\nvia = ["c"]\n')
    Path(n.config).write_text(n.text)
    times = list(n.times(100, end=26))
    for k, t in enumerate(times):
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 3, 5000, n.random.randbytes(64)
        held = 4 * (6 < t < 20)
        stops = zip(names, (0, 0.01 + held * CONTROL, 0.0102 + held, 0.03 + held))
        for hop, (tap, later) in enumerate(list(stops)[: 4 if k % 5 else 3]):
            n.see(tap, t + later, udp(*packet, ident=k, ttl=64 - 2 * hop))
    got = total([row for row in n.rows() if row["from"] == "c-h2"], "leg")
    assert got["delivered"] > 900
    return got["sent"] + got["repeats"] < len(times), f"{len(times)} packets entered the second leg; it says {got}"


main(body)
