#!/usr/bin/python3 -B
# bug: upkeep-3, slow
"""The upgrade from 0.6.0 ends in a restore of the backup of its step 1, while the old probes spool as its step 2 says.

--control: the same steps with this release throughout. --old: the same with 0.6.0 throughout.
"""
import os
import signal
import sys
import time

from rig.live_cluster import CONTROL, OLD, Rig, SOJOURN, main, mesh, say, wait_for, whole


def test(folder):
    if not CONTROL and not OLD:
        raise RuntimeError("set OLD to the binary of 0.6.0")
    rig = Rig(folder, *mesh(["north", "ops"]), binary=SOJOURN if CONTROL else os.path.abspath(OLD))
    rig.launch()
    time.sleep(3)
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.wipe(*rig.members, *rig.etcd)
    start = int(time.time()) + 8
    time.sleep(45)
    if "--old" not in sys.argv:
        rig.binary = SOJOURN
    rig.restore(folder / "backup", *rig.members, must=True, quiet=True)
    rig.start(*rig.etcd, *rig.members)
    rig.order("recover", "--config", rig.config, must=True)
    for name in rig.probes():
        rig.stop(name, how=signal.SIGTERM)
        rig.start(name)
    rig.measures(60, "rows after the restore")

    def spooled():
        return rig.final(start=start, end=start + 30, segment="wan")

    if not wait_for(lambda: len(spooled()[0]) == 60, 25):
        rig.order("recover", "--config", rig.config)
        time.sleep(5)
    rows, lacks = spooled()
    say("named:", lacks[:1])
    held = rig.spooled()
    good = sum(map(whole, rows))
    return good == 60, f"{good} of the 60 rows of 30 spooled seconds are measured, and the spools hold {held} batches"


main(test)
