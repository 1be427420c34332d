#!/usr/bin/python3 -B
# bug: glazier-5, slow
"""P124: loss beyond every threshold of its route raises SojournPathLoss. Takes three minutes.

north -Red- hub -Blue- ops loses 3%, where both carriers may lose 0.5%, while the hub's taps are blind. Another flow
goes direct on Green, which may lose 5% and loses nothing. --control: Green may lose only 0.5% too.
"""

import itertools
import time

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, datagram, main, network

SITES = {
    "north": {"north-h": "Red", "north-g": "Green"},
    "hub": {"hub-in": "Red", "hub-out": "Blue"},
    "ops": {"ops-h": "Blue", "ops-g": "Green"},
}
LIMITS = {"Red": 0.5, "Blue": 0.5, "Green": 0.5 if CONTROL else 5}


class Taps(Live):
    is_blind = False

    def see(self, probe, at, packet):
        if not (self.is_blind and probe.startswith("hub")):
            super().see(probe, at, packet)


def test(rig):
    text = network(SITES).replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n')
    rig.start(text + "".join(f'[[sla]]\ncarrier = "{one}"\nmax_loss_percent = {LIMITS[one]}\n' for one in LIMITS))
    prometheus, count = Prometheus(rig), itertools.count(1)

    def tick(now, live):
        live.send(now, "north-g", "ops-g", "10.1.0.2", "10.3.0.2")
        for place in range(4):
            number = next(count)
            is_lost = live.is_blind and number % 33 == 0
            for hop, probe in enumerate(["north-h", "hub-in", "hub-out"] + ["ops-h"] * (not is_lost)):
                packet = datagram("10.1.0.1", "10.3.0.1", 7001, number, ttl=64 - hop)
                live.see(probe, now + 0.003 * place + 0.005 * hop, packet)

    live, began = Taps(rig, tick), int(time.time())
    prometheus.watch(15)
    live.is_blind = True
    alerts = [one["summary"] for one in prometheus.watch(130) if one["alertname"] == "SojournPathLoss"]
    rows = rig.pages(start=began, segment="wan", state="final", **{"from": "north-h"})[0]
    lost, sent = (sum(row[name] for row in rows) for name in ("lost", "sent"))
    assert lost > 0.02 * sent, (lost, sent)
    return not alerts, f"the route by the hub lost {lost} of {sent} in wan; loss alerts: {alerts}"


main(test)
