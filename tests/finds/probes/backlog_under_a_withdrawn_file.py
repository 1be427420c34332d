#!/usr/bin/python3 -B
# bug: warden-6, slow
"""While a probe is cut off, a file that lacks it is applied, and is taken back long before it would be in force.

The file also raises the loss wait, so it is due in about 70 s. --control: it only raises the loss wait.
"""
import time

from rig.live_cluster import CONTROL, Rig, main, mesh, wait_for, whole


def test(folder):
    file, flows = mesh(["north", "ops"])
    rig = Rig(folder, file, flows)
    rig.launch()
    rig.cut_off("north-h")
    start = int(time.time()) + 2
    time.sleep(32)
    rig.file = {**file, "matching": {"loss_wait_ms": 60000}, "probe": file["probe"][0 if CONTROL else 1 :]}
    rig.apply(must=True)
    time.sleep(4)
    rig.file = file
    rig.apply(must=True)
    rig.cut_off()
    rig.measures(60, "live rows")

    def rows():
        return rig.final(start=start, end=start + 25, segment="wan")[0]

    wait_for(lambda: len(rows()) == 50, 30)
    reasons = {why["reason"] for row in rows() for why in row["unknown_because"]}
    measured = sum(map(whole, rows()))
    return measured == 50, f"{measured} of 50 spooled rows are measured; reasons {sorted(reasons)}"


main(test)
