#!/usr/bin/python3 -B
# bug: courier-1, slow
"""P125: a dead probe raises only SojournProbeDown. Takes 8 minutes.

north -> ops carries one watched flow. After two clean minutes it has a blip that loses 0.85% of all packets so far, and
delays another 0.85%, which is within every threshold. Then ops's probe dies. --control: it lives.
"""

import time

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, main, network

LIMITS = "max_loss_percent = 1\nmax_p99_delay_ms = 40\nmax_p99_variation_ms = 20\n"
TABLES = f'[[watch]]\nname = "command"\ndst_port = 7001\n[[sla]]\n{LIMITS}[[sla]]\nwatch = "command"\n{LIMITS}'


def test(rig):
    rig.start(network({name: {f"{name}-blue": "Blue"} for name in ("north", "ops")}) + TABLES)
    prometheus, blip = Prometheus(rig), []

    def tick(now, live):
        live.send(now, "north-blue", "ops-blue", "10.1.0.1", "10.2.0.1", **(blip.pop() if blip else {}))

    live, began = Live(rig, tick), int(time.time())
    prometheus.watch(120)
    blip += [{"lost": True}, {}, {"delay": 0.08}, {}] * 55
    assert not prometheus.watch(10), "an alert fired before the fault"
    if not CONTROL:
        live.pipes.pop("ops-blue").kill()
    names = {alert["alertname"] for alert in prometheus.watch(285)}
    rows = rig.pages(start=began, segment="wan", src_site="north", state="final")[0]
    lost, sent = (sum(row[count] for row in rows) for count in ("lost", "sent"))
    assert lost == 55, lost
    return bool(names - {"SojournProbeDown"}), f"{lost} of {sent} packets were lost, and these fired: {sorted(names)}"


main(test)
