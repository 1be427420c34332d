#!/usr/bin/python3 -B
# bug: outlets-2, slow
"""P124, P123: with over 50 sites, a burst that keeps a path within its threshold raises the critical loss alert.

The path carries 100 packets a second, and its limit is 1%. After CLEAN seconds (90) it loses 80 packets in 4 s.
--control: the file has 50 sites, not 51.
"""

import itertools
import os
import time

from rig.live_alerts import Prometheus, wide_network
from rig.replayed_cluster import CONTROL, Live, main

CLEAN = int(os.environ.get("CLEAN", 90))


def test(rig):
    sites = {"north": {"north-h": "Blue"}, "ops": {"ops-h": "Blue"}}
    rig.start(wide_network(sites, 50 if CONTROL else 51, '[[sla]]\ncarrier = "Blue"\nmax_loss_percent = 1\n'))
    prometheus, count = Prometheus(rig), itertools.count(-100 * CLEAN)

    def tick(now, live):
        for place in range(2):
            number = next(count)
            live.send(
                now + 0.01 * place,
                "north-h",
                "ops-h",
                "10.1.0.1",
                "10.2.0.1",
                lost=0 <= number < 400 and number % 5 == 0,
            )

    start = int(time.time()) + 2
    Live(rig, tick)
    fired = prometheus.watch(CLEAN + 80, "SojournPathLoss")
    end = int(time.time()) - 5
    start = max(start, end - 300)
    line = rig.final_report(start=start, end=end, carrier="Blue", src_site="north")["lines"][0]
    assert line["lost"] == 80 == prometheus.value('sum(sojourn_path_lost_packets_total{segment="wan"})'), line
    return bool(fired), (
        f"the path lost {line['lost']} of {line['sent']} in {end - start} s ({line['loss_percent']}%, limit "
        f"1%, {line['outcome']}); "
        f"{len(fired)} critical alerts fired: {[a['summary'] for a in fired]}"
    )


main(test)
