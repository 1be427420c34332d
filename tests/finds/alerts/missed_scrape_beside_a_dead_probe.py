#!/usr/bin/python3 -B
# bug: lockman-2, slow
"""P125: a dead probe raises only SojournProbeDown, also when a collector misses a scrape. Takes 8 minutes.

east -> ops has blips that are within its thresholds, and then ops's probe dies. Minutes later the collector that
counted the path is frozen for 35 s. --control: it is not frozen.
"""

import re

from rig.prometheus import CONTROL, Prometheus, World, leader, main, of_paths


def play(case):
    prometheus = Prometheus(case)
    prometheus.until(150)
    name = leader(case, "east", "ops")
    case.kill("ops-blue")
    sent, lost = case.truth(("east", "ops", "wan", "east-blue"), case.t0, case.t0 + 145)
    assert lost < sent / 100, (sent, lost)
    assert not of_paths(prometheus.until(290)), "an alert came before the freeze"
    if not CONTROL:
        case.pause(name)
    prometheus.until(325)
    case.resume(name)
    alerts = of_paths(prometheus.until(450))
    return not alerts, f"east lost {100 * lost / sent:.2f}% of 1% while it was measured; fired: {alerts}"


class Even(World):
    """Many flows of one rate, whose bursts even out."""

    def plan(self, t0, seconds):
        text = re.sub(r"^L (\d+) \d+$", r"L \1 0", super().plan(t0, seconds), flags=re.M)
        return re.sub(r"^(F .*) \d+\.\d+$", r"\1 5", text, flags=re.M)


world = Even(sites=["ops", "east"], flows=96)
world.pairs = [("east", "ops")]
world.spells = [("east-blue", "ops-blue", at, 0.37, 10000, 0) for at in (126, 133, 140)]
main(play, world, disk_mib=1024)
