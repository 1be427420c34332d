#!/usr/bin/python3 -B
# bug: courier-12, slow
"""P125, P217, P128: SojournWatchLoss fires only when a watch's flows pass their threshold. Takes 2 minutes.

A watch runs over Blue and Red. Only Blue has an [[sla]], of 0.1%, and loses nothing. Red loses 0.5%, which is under the
1% that holds with no threshold. --control: there is no [[sla]] at all.
"""

import itertools

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, main, network

WATCH = '[[watch]]\nname = "command"\ndst_port = 7001\n'
SLA = "" if CONTROL else '[[sla]]\nwatch = "command"\ncarrier = "Blue"\nmax_loss_percent = 0.1\n'


def test(rig):
    sites = {name: {f"{name}-red": "Red", f"{name}-blue": "Blue"} for name in ("north", "ops")}
    rig.start(network(sites) + WATCH + SLA)
    prometheus, count = Prometheus(rig), itertools.count(1)

    def tick(now, live):
        live.send(now, "north-blue", "ops-blue", "10.1.0.1", "10.2.0.1")
        live.send(now, "north-red", "ops-red", "10.1.0.2", "10.2.0.2", lost=next(count) % 200 == 0)

    Live(rig, tick)
    fired = [(alert["alertname"], alert.get("segment")) for alert in prometheus.watch(110)]
    lines = [line for segment in ("wan", "end_to_end") for line in rig.get("report", segment=segment, last=80)["lines"]]
    return bool(fired), f"fired: {fired}; the reports' outcomes: {sorted({line['outcome'] for line in lines})}"


main(test)
