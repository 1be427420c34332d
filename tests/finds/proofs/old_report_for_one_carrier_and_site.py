#!/usr/bin/python3 -B
# bug: glazier-4, slow, open
"""P269: `verify` proves an unaltered report of 0.7.0 against the upgraded cluster.

The release ($RELEASE_0_7) makes a report with `--carrier Blue --src-site north`, and verifies it. The collector is
upgraded, and $SOJOURN must verify it too. --control: the report has no `--src-site`.
"""

import os
import signal
import time

from rig import replayed_cluster as tools
from rig.replayed_cluster import CONTROL, T0, Traffic, main, network, wait_for


def test(rig):
    new, tools.SOJOURN = tools.SOJOURN, os.environ["RELEASE_0_7"]
    sites = {name: {f"{name}-h": "Blue"} for name in ("north", "ops")}
    rig.start(network(sites) + "[[sla]]\nmax_loss_percent = 1\n")
    traffic = Traffic()
    for tick in range(600):
        traffic.send(tick / 10, "north-h", "ops-h", "10.1.0.1", "10.2.0.1")
        traffic.send(tick / 10, "ops-h", "north-h", "10.2.0.1", "10.1.0.1")
    rig.play(traffic, 0, 60)
    period = {"start": T0, "end": T0 + 60, "carrier": "Blue"} | ({} if CONTROL else {"src_site": "north"})
    rig.final_report(**period)
    report = rig.folder / "report.csv"
    report.write_bytes(rig.raw("report", format="csv", **period)[1])
    assert rig.cli("verify", report).returncode == 0
    collector = rig.collectors[0]
    os.kill(collector["pid"], signal.SIGTERM)
    time.sleep(3)
    collector["command"][0] = tools.SOJOURN = new
    upgraded = rig.run(collector["name"])
    wait_for(lambda: rig.cli("paths", "--start", T0, "--end", T0 + 60).returncode == 0)
    assert upgraded.poll() is None and not rig.final_report(**period)["unavailable"]
    done = rig.cli("verify", report)
    return done.returncode != 0, repr(done.stdout + done.stderr)


main(test)
