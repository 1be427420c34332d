#!/usr/bin/python3 -B
# bug: miller-11
"""Site a reaches c through the hub b, which translates one host's flow to its own address. Everything arrives, and
a's and c's taps are perfect. The hub's first tap misses 3% of its frames, and `wan` from a to c calls those lost.
--unmirrored: it misses only that host, wholly. --control: it misses nothing. --live: a cluster."""
import sys

from rig.fragments_and_esp import hub_net, rig, through_hub


def body():
    n = hub_net()
    through_hub(n, 100, lambda hop, k: ("10.1.0.7" if hop < 2 else "10.2.99.1", "10.3.0.10", 10000, 5000))

    def is_seen(frame):
        return frame[26:30] != rig.addr("10.1.0.7") if "--unmirrored" in sys.argv else n.random.random() > 0.03

    n.frames["b-h1"] = [one for one in n.frames["b-h1"] if rig.CONTROL or is_seen(one[1])]
    got = rig.total([row for row in n.rows() if row["dst_site"] == "c"])
    assert got["delivered"] > 500
    return got["lost"], f"none was lost; wan says {got}"


rig.main(body)
