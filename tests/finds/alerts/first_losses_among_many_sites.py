#!/usr/bin/python3 -B
# bug: outlets-4, slow
"""P124, P123: with over 50 sites, a thin path loses 15 samples, far over its threshold, and no alert fires.

It carries 5 packets a second and its limit is 0.1%. It loses one a second for 15 s.
That comes once the collector has run for 5 minutes and no longer recounts, so this takes 7 minutes.
--control: the file has 50 sites, not 51.
"""

import itertools
import time

from rig.live_alerts import Prometheus, wide_network
from rig.replayed_cluster import CONTROL, Live, main


def test(rig):
    sites = {"north": {"north-h": "Blue"}, "ops": {"ops-h": "Blue"}}
    rig.start(wide_network(sites, 50 if CONTROL else 51, '[[sla]]\ncarrier = "Blue"\nmax_loss_percent = 0.1\n'))
    prometheus, count = Prometheus(rig), itertools.count(-50 * 310)

    def tick(now, live):
        if (number := next(count)) % 10 == 0:
            live.send(now, "north-h", "ops-h", "10.1.0.1", "10.2.0.1", lost=0 <= number < 750 and number % 50 == 0)

    start = int(time.time()) + 100
    Live(rig, tick)
    fired = prometheus.watch(410)
    line = rig.final_report(start=start, end=start + 300, carrier="Blue", src_site="north")["lines"][0]
    assert (line["lost"], line["outcome"]) == (15, "breached"), line
    own = prometheus.value('sum(sojourn_path_lost_packets_total{segment="wan",dst_site="ops"})')
    return not any(a["alertname"] == "SojournPathLoss" for a in fired), (
        f"the path lost 15 of {line['sent']} (limit 0.1%, breached); its series counts {own:.0f}, and "
        f"{len(fired)} alerts fired"
    )


main(test)
