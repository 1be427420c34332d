#!/usr/bin/python3 -B
# bug: outlets-1, slow
"""P124: a blind tap at a hub clears the loss alert of the leg that it begins, though the loss goes on. Takes 7 minutes.

north --Red-- hub --Blue-- ops. Blue's limit is 0.1%, and its leg loses 0.5% throughout. Once the alert fires, the hub's
tap on Blue goes dark. --control: the tap at ops goes dark instead.
"""

import itertools

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, datagram, main, network, wait_for


def test(rig):
    sites = {"north": {"north-h": "Red"}, "hub": {"hub-in": "Red", "hub-out": "Blue"}, "ops": {"ops-h": "Blue"}}
    text = network(sites).replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n')
    rig.start(text + '[[sla]]\ncarrier = "Blue"\nmax_loss_percent = 0.1\n')
    count, dark = itertools.count(1), set()

    class Taps(Live):
        def see(self, probe, at, packet):
            if probe not in dark:
                super().see(probe, at, packet)

    def tick(now, live):
        for place in range(4):
            number = next(count)
            for hop, probe in enumerate(["north-h", "hub-in", "hub-out"] + ["ops-h"] * (number % 200 > 0)):
                live.see(
                    probe,
                    now + 0.003 * place + 0.005 * hop,
                    datagram("10.1.0.1", "10.3.0.1", 7001, number, ttl=64 - hop),
                )

    prometheus = Prometheus(rig)
    Taps(rig, tick)

    def on_blue():
        return [a for a in prometheus.firing("SojournPathLoss") if a.get("carrier") == "Blue"]

    wait_for(on_blue, 150)
    dark.add("ops-h" if CONTROL else "hub-out")
    prometheus.watch(335)
    assert prometheus.value("max(sojourn_cluster_finality_lag_seconds)") < 30
    names = sorted({a["alertname"] for a in prometheus.firing()})
    return not on_blue(), (
        f"335 s after {dark.pop()} went dark, Blue's leg still loses 0.5% (limit 0.1%), and "
        f"{len(on_blue())} SojournPathLoss alerts name Blue; firing: {names}"
    )


main(test)
