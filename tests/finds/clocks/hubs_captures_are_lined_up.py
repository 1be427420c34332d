#!/usr/bin/python3 -B
# bug: thatcher-18, slow
"""No capture has a clock source, and the hub's clock steps forward by 3 s. The second leg drops a tenth, and `analyze`
puts loss on the first too. --offset: the hub's clock is 5 s off instead, and its captures are refused for sharing no
packet. --control: the hub also has traffic of its own with both ends."""
import sys
from pathlib import Path

from rig.flapping_taps import CONTROL, Net, main, total, udp


def body():
    names = {"a-h1": "Blue", "c-h1": "Blue", "c-h2": "Red", "b-h1": "Red"}
    n = Net(" ".join(names), seconds=24, carriers=names, clocks=dict.fromkeys(names, 0))
    n.text = n.text.replace('name = "a"\n', 'name = "a"\nvia = ["c"]\n')
    Path(n.config).write_text(n.text)
    for k, t in enumerate(n.times(100)):
        packet = "10.1.0.10", "10.2.0.10", 20000 + k % 3, 5000, n.random.randbytes(64)
        stops = list(zip(names, (0, 0.01, 0.0102, 0.03)))
        for hop, (tap, later) in enumerate(stops if k % 10 else stops[:3]):
            n.see(tap, t + later + n.random.random() * 1e-4, udp(*packet, ident=k, ttl=64 - 2 * hop))
    for way in ("a-h1 c-h1", "c-h1 a-h1", "b-h1 c-h2", "c-h2 b-h1") * CONTROL:
        n.background(way, pps=50, hops=2)
    n.error["c-h1"] = n.error["c-h2"] = lambda t: 5 if "--offset" in sys.argv else 3 * (t > 10)
    try:
        rows = n.analyze()
    except RuntimeError:
        if "shares no packet" not in n.warnings:
            raise
        return True, "the hub saw every packet, and its captures are refused for sharing none"
    got = total([row for row in rows if (row["from"], row["dst_site"]) == ("a-h1", "b")], "leg")
    assert got["delivered"] > 1000
    return got["lost"], f"the first leg dropped nothing; it says {got}"


main(body)
