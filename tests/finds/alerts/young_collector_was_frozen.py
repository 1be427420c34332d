#!/usr/bin/python3 -B
# bug: lockman-3, slow
"""P124: SojournPathLoss looks at the last 5 minutes. Takes 9 minutes.

east -> ops is down for 15 s, just after the collectors have started, and never again. The collector that counted that
is frozen for 100 s, two minutes after its start. --control: it is not frozen.
"""

from rig.prometheus import CONTROL, Prometheus, World, leader, main, of_paths, shares


def play(case):
    prometheus = Prometheus(case)
    assert of_paths(prometheus.until(120)), "the outage raised no alert"
    name = leader(case, "east", "ops")
    if not CONTROL:
        case.pause(name)
    prometheus.until(220)
    case.resume(name)
    prometheus.until(400)
    assert not of_paths(prometheus.firing()), "the alerts did not clear"
    alerts = of_paths(prometheus.until(520))
    lost = shares(case, name, src_site="east", segment="wan")[0]
    return not alerts, f"the last 5 minutes lost {lost}%; fired again, 8 minutes after the outage: {alerts}"


world = World(sites=["ops", "east"], rate=300, flows=2)
world.pairs = [("east", "ops")]
world.spells = [("east-blue", "ops-blue", 5, 15, 10000, 0)]
main(play, world, disk_mib=1024)
