#!/usr/bin/python3 -B
# bug: glazier-2, slow
"""P124, P125: one carrier is not held to another's threshold. Takes two minutes.

north -Red- hub -Blue- ops. Only Red has an [[sla]], of 0.1%, and loses nothing. Blue loses 0.5%, within the default 1%.
The hub's taps go blind after 15 s. --control: they stay healthy.
"""

import itertools
import time

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, datagram, main, network

SITES = {"north": {"north-h": "Red"}, "hub": {"hub-in": "Red", "hub-out": "Blue"}, "ops": {"ops-h": "Blue"}}


class Taps(Live):
    is_blind = False

    def see(self, probe, at, packet):
        if not (self.is_blind and probe.startswith("hub")):
            super().see(probe, at, packet)


def test(rig):
    text = network(SITES).replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n')
    rig.start(text + '[[sla]]\ncarrier = "Red"\nmax_loss_percent = 0.1\n')
    prometheus, count = Prometheus(rig), itertools.count(1)

    def tick(now, live):
        for place in range(4):
            number = next(count)
            for hop, probe in enumerate(["north-h", "hub-in", "hub-out"] + ["ops-h"] * (number % 200 > 0)):
                packet = datagram("10.1.0.1", "10.3.0.1", 7001, number, ttl=64 - hop)
                live.see(probe, now + 0.003 * place + 0.005 * hop, packet)

    live, began = Taps(rig, tick), int(time.time())
    prometheus.watch(15)
    live.is_blind = not CONTROL
    alerts = [one for one in prometheus.watch(100) if one["alertname"] == "SojournPathLoss"]
    lines = rig.final_report(start=began + 5, end=began + 100)["lines"]
    assert any(line["lost"] > 50 for line in lines) and all(line["outcome"] != "breached" for line in lines), lines
    return bool(alerts), f"no line is breached, with at most 0.5% lost; loss alerts: {alerts}"


main(test)
