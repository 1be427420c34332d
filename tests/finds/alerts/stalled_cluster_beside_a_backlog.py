#!/usr/bin/python3 -B
# bug: lockman-6, slow
"""P125: SojournFinalityLate fires when a second is late and no probe that it waits for explains it. Takes 7 minutes.

isle's probe is sending a backlog over a thin link. Then etcd comes back empty, so that nothing turns final on any
path, north -> ops included, until `recover` is run. --control: isle has no backlog.
"""

import os
import shutil
import signal
import time

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, Traffic, main, network, wait_for


def test(rig):
    text = network({name: {f"{name}-blue": "Blue"} for name in ("north", "ops", "isle")})
    rig.start(text.replace('name = "isle"\n', 'name = "isle"\nlink_mbps = 5\n'))
    prometheus, began = Prometheus(rig), int(time.time())
    probes = ["north-blue", "ops-blue"] + ["isle-blue"] * CONTROL
    Live(rig, lambda now, live: live.send(now, "north-blue", "ops-blue", "10.1.0.1", "10.2.0.1"), probes)
    if not CONTROL:
        traffic = Traffic(began - 3600)
        for number in range(3000 * 100):
            traffic.send(number / 100, "isle-blue", "ops-blue", "10.3.0.1", "10.2.0.1", lost=True)
        traffic.write("isle-blue", 0, 3000, rig.folder / "isle.pcap")
        rig.run("isle-blue", "--read", rig.folder / "isle.pcap")

    def lateness():
        rows = rig.pages(start=began, segment="wan", src_site="north", dst_site="ops", state="final")[0]
        return time.time() - max((row["time"] for row in rows), default=0)

    prometheus.watch(12)
    wait_for(lambda: lateness() < 10)
    for member in rig.etcd:
        os.kill(member["pid"], signal.SIGKILL)
    time.sleep(2)
    for member in rig.etcd:
        shutil.rmtree(member["command"][member["command"].index("--data-dir") + 1])
        rig.run(member["name"])
    names = {alert["alertname"] for alert in prometheus.watch(390)}
    assert (late := lateness()) > 390, "rows turned final"
    backlog = prometheus.value("max(sojourn_cluster_probe_backlog_seconds)")
    saw = f"north -> ops has had no final row for {late:.0f} s; isle's backlog is {backlog} s; fired: {sorted(names)}"
    return "SojournFinalityLate" not in names, saw


main(test)
