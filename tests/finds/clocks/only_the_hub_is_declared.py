#!/usr/bin/python3 -B
# bug: farrier-1, slow
"""P1: only the hub's clocks are declared, and the ends' are 5 s ahead. The second leg drops a tenth, and `analyze`
puts it all on the first, which dropped nothing. --control: the hub also has traffic of its own with both ends."""
from pathlib import Path

from rig.flapping_taps import CONTROL, Net, main, total, udp


def body():
    names = {"a-h1": "Blue", "c-h1": "Blue", "c-h2": "Red", "b-h1": "Red"}
    n = Net(" ".join(names), seconds=24, carriers=names, clocks={"a-h1": 0, "b-h1": 0})
    n.text = n.text.replace('name = "a"\n', 'name = "a"\nvia = ["c"]\n')
    Path(n.config).write_text(n.text)
    for k, t in enumerate(n.times(100)):
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 3, 5000, n.random.randbytes(64)
        stops = list(zip(names, (0, 0.01, 0.0102, 0.03)))
        for hop, (tap, later) in enumerate(stops if k % 10 else stops[:3]):
            n.see(tap, t + later + n.random.random() * 1e-4, udp(*packet, ident=k, ttl=64 - 2 * hop))
    for way in ("a-h1 c-h1", "c-h1 a-h1", "b-h1 c-h2", "c-h2 b-h1") * CONTROL:
        n.background(way, pps=50, hops=2)
    n.error["a-h1"] = n.error["b-h1"] = lambda t: 5
    rows = [row for row in n.analyze() if (row["src_site"], row["dst_site"]) == ("a", "b")]
    first, second = (total([row for row in rows if row["from"] == tap], "leg") for tap in ("a-h1", "c-h2"))
    assert first["sent"] > 1000
    return first["lost"], f"the first leg dropped nothing, and says {first}; the second says {second}"


main(body)
