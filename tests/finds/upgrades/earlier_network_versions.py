#!/usr/bin/python3 -B
# bug: outlets-12, slow
"""P271: after the upgrade, `report --network-version` refuses every earlier version until the next `apply`. Needs $OLD.

--control: one more `apply` comes after the upgrade.
"""

import os

from rig import replayed_cluster as programs
from rig.replayed_cluster import CONTROL, SOJOURN, T0, Traffic, main, network


def text(limit):
    return network({"north": {"north-h": "Blue"}, "ops": {"ops-h": "Blue"}}) + f"[[sla]]\nmax_loss_percent = {limit}\n"


def test(rig):
    programs.SOJOURN = os.environ["OLD"]
    rig.start(text(1))
    traffic = Traffic()
    for tick in range(1000):
        traffic.send(tick / 50, "north-h", "ops-h", "10.1.0.1", "10.2.0.1", lost=tick % 20 == 0)
    rig.play(traffic, 0, 20)
    rig.apply(text(10))
    rig.stop()
    (rig.dir / "cluster.json").unlink(missing_ok=True)
    programs.SOJOURN = SOJOURN
    rig.start(text(10))
    if CONTROL:
        rig.apply(text(11))
    assert rig.final_report(start=T0, end=T0 + 20)["lines"][0]["lost"] == 50
    status, body = rig.raw("report", start=T0, end=T0 + 20, network_version=1)
    return status != 200, f"a report under version 1 gives {status}: {body.decode()[:120]}"


main(test)
