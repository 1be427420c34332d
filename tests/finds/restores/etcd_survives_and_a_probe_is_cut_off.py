#!/usr/bin/python3 -B
# bug: drayman-6, slow
"""P4, P32: if etcd has survived and a probe is cut off, a restore writes off 20 s that no probe had sent.

south is cut off. All collectors lose their disks, and are restored 20 s later. After `recover`, south is back.
--control: etcd is lost too.
"""

import time

from rig.levels import upkeep


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "south"]))
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    time.sleep(3)
    rig.cut_off("south-h")
    time.sleep(3)
    lost = rig.members + rig.etcd * upkeep.CONTROL
    rig.wipe(*lost)
    start = int(time.time()) + 3
    time.sleep(20)
    rig.restore(folder / "backup", *rig.members, must=True, quiet=True)
    rig.start(*lost)
    upkeep.wait_for(lambda: rig.order("recover", "--config", rig.config).returncode == 0, 90, "recover")
    rig.cut_off()
    rig.measures(60, "new rows")
    upkeep.wait_for(lambda: rig.get("status")["oldest_unfinished"] > start + 15, 60, "the backlog")
    rows, named = rig.final(start=start, end=start + 15, segment="wan")
    return sum(map(upkeep.whole, rows)) == 30, f"{len(rows)} of 30 spooled rows are served, and {named} is named"


upkeep.main(test)
