#!/usr/bin/python3 -B
# bug: lockman-5, slow
"""P124, P125: SojournPathLoss clears when traffic has left for another carrier. Takes 8 minutes.

north reaches ops on Red through hub. The leg from hub fails, and after 10 s all traffic moves to Blue, through gate.
--control: Blue passes through hub as well.
"""

import time

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, datagram, main, network

SECOND = "hub" if CONTROL else "gate"
RED = ["north-red", "hub-red1", "hub-red2", "ops-red"]
BLUE = ["north-blue", f"{SECOND}-blue1", f"{SECOND}-blue2", "ops-blue"]


def test(rig):
    sites = {"north": {}, "ops": {}, "hub": {}, SECOND: {}}
    for carrier, way in ("Red", RED), ("Blue", BLUE):
        for probe in way:
            sites[probe.split("-")[0]][probe] = carrier
    rig.start(network(sites).replace('name = "north"\n', f'name = "north"\nvia = {sorted({"hub", SECOND})}\n'))
    prometheus, began = Prometheus(rig), time.time()

    def tick(now, live):
        way = RED if now < began + 15 else RED[:3] if now < began + 25 else BLUE
        for hop, probe in enumerate(way):
            packet = datagram("10.1.0.1", "10.2.0.1", 7001, int(now * 1000), ttl=64 - hop)
            live.see(probe, now + [0, 0.01, 0.0101, 0.02][hop], packet)

    Live(rig, tick)
    assert prometheus.watch(120, "SojournPathLoss"), "the outage raised no alert"
    prometheus.watch(320)
    rows = rig.pages(last=300, step="all", segment="leg", state="final")[0]
    legs = {row["from"]: (row["sent"], row["lost"]) for row in rows if row["sent"]}
    alerts = [alert["summary"] for alert in prometheus.firing("SojournPathLoss")]
    return bool(alerts), f"sent and lost in the last 5 minutes: {legs}; still firing: {alerts}"


main(test)
