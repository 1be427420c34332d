#!/usr/bin/python3 -B
# bug: warden-4, slow
"""A capture is replayed and reported on. After a restart an older one is replayed, and then a watch is changed.

--control: the second capture is newer than the first.
"""
import csv

import signal
import time

from rig.restores_and_edits import replay
from rig.live_cluster import CONTROL, Rig, main, mesh, wait_for


def test(folder):
    file, flows = mesh(["north", "ops"])
    file["watch"] = [{"name": "command", "dst_port": 7000}]
    file["sla"] = [{"watch": "command", "max_loss_percent": 1.0}]
    rig = Rig(folder, file, flows)
    rig.start(*rig.etcd, *rig.members)
    wait_for(rig.ready, 60, "the collectors")
    hour = (int(time.time()) // 3600 - 96) * 3600

    def lines():
        text = rig.run("report", *rig.api(), "--start", hour + 600, "--end", hour + 660, quiet=True).stdout
        return [
            (r["src_site"], r["outcome"], r["lost"], r["unavailable"])
            for r in csv.DictReader(text.splitlines())
            if r["watch"]
        ]

    assert replay(rig, hour + 600, 20)[0] == [0, 0]
    wait_for(
        lambda: rig.get("paths", start=hour, end=hour + 3600, step=3600)
        and lines()
        and not any(c["input_bytes"] for c in rig.get("status")["collectors"]),
        90,
        "its input to go",
    )
    rig.stop(*rig.members, how=signal.SIGTERM)
    rig.start(*rig.members)
    wait_for(rig.ready, 60, "the restart")
    assert replay(rig, hour + 600 + (86400 if CONTROL else -86400), 20)[0] == [0, 0]
    time.sleep(3)
    before = lines()
    assert [line[1] for line in before] == ["breached"] * 2, before
    file["watch"][0]["dst_port"] = 7001
    rig.apply(must=True)
    time.sleep(3)
    after = lines()
    return after == before, f"the watch's lines were {before}, and are now {after}"


main(test)
