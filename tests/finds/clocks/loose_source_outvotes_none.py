#!/usr/bin/python3 -B
# bug: plumb-7, slow
"""All sources agree that the collectors are 400 ms off, but one edge's is too loose to tell, and outvotes the
others. --control: it is tight."""
from rig.clocked_wan import CONTROL, Net, main, timed, usual_bound


def case():
    way = "north-edge north-red ops-red ops-edge"
    n = Net({"north": [], "ops": []}, way, default="file", sources={"ops-red": "none"}, seconds=16)
    for p in n.reading:
        n.reading[p] = lambda t: (-0.4, 3e-6)
    if not CONTROL:
        n.reading["north-edge"] = lambda t: (-0.4, 0.5)
    n.both_ways(way)
    d = timed([r for r in n.live() if r["time"] > n.t0 + 3], segment="wan")
    bad = sum(x["degraded"] for x in d)
    return bad, f"{bad} of {len(d)} wan rows are degraded, with a bound of {usual_bound(d):.0f} µs"


main(case)
