#!/usr/bin/python3 -B
# bug: courier-2, slow
"""P125: SojournFinalityLate fires when a second is late and no probe explains it. Takes 7 minutes.

isle's only probe is dead. Then etcd comes back empty, so that nothing turns final on any path, north -> ops
included, until `recover` is run. --control: isle's probe lives.
"""

import os
import shutil
import signal
import time

from rig.live_alerts import Prometheus
from rig.replayed_cluster import CONTROL, Live, main, network, wait_for


def test(rig):
    rig.start(network({name: {f"{name}-blue": "Blue"} for name in ("north", "ops", "isle")}), 3)
    prometheus, began = Prometheus(rig), int(time.time())
    live = Live(rig, lambda now, live: live.send(now, "north-blue", "ops-blue", "10.1.0.1", "10.2.0.1"))

    def lateness():
        rows = rig.pages(start=began, segment="wan", src_site="north", dst_site="ops", state="final")[0]
        return time.time() - max((row["time"] for row in rows), default=0)

    wait_for(lambda: lateness() < 10)
    if not CONTROL:
        live.pipes.pop("isle-blue").kill()
    prometheus.watch(12)
    assert lateness() < 10, "north -> ops waits for isle"
    for member in rig.etcd:
        os.kill(member["pid"], signal.SIGKILL)
    time.sleep(2)
    for member in rig.etcd:
        shutil.rmtree(member["command"][member["command"].index("--data-dir") + 1])
        rig.run(member["name"])
    names = {alert["alertname"] for alert in prometheus.watch(390)}
    assert (late := lateness()) > 390, "rows turned final"
    return (
        not names - {"SojournProbeDown"},
        f"north -> ops has had no final row for {late:.0f} s; fired: {sorted(names)}",
    )


main(test)
