#!/usr/bin/python3 -B
# bug: lockman-1, slow
"""P124, P125, P16: one cut-off collector raises no alert about a path that is within its thresholds. Takes 3 minutes.

east -> ops has a blip of 0.3 s, and west -> ops is slow for 0.3 s. Then c1 is cut off from the other collectors and
from etcd, but is still scraped. --control: no cut.
"""

from rig.prometheus import CONTROL, Prometheus, World, main, of_paths, shares


def play(case):
    prometheus = Prometheus(case)
    case.final_through(10)
    if not CONTROL:
        case.cut(case.between(["c1"], ["c2", "c3", *case.etcd]))
    prometheus.until(150)
    alerts = of_paths(prometheus.firing())
    lost = shares(case, "c2", src_site="east", segment="wan")[0]
    p99 = shares(case, "c2", src_site="west", segment="wan")[1]
    assert lost < 0.5 and p99 < 40, (lost, p99)
    return not alerts, f"east lost {lost}% of 1%, and west's p99 is {p99} ms of 40; firing: {alerts}"


world = World(sites=["ops", "east", "west"], rate=300, flows=2)
world.pairs = [("east", "ops"), ("west", "ops")]
world.spells = [("east-blue", "ops-blue", 6, 0.3, 10000, 0), ("west-blue", "ops-blue", 6, 0.3, 0, 50)]
main(play, world, disk_mib=1024)
