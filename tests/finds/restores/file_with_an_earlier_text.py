#!/usr/bin/python3 -B
# bug: warden-11, slow
"""A circuit goes to carrier Red for a while, with a backup, and then back to Blue. All machines are lost and restored.

--control: today's file also differs from the first one in a threshold.
"""
import time

from rig.restores_and_edits import lose_and_restore
from rig.live_cluster import CONTROL, Rig, main, mesh


def test(folder):
    file, flows = mesh(["north", "ops"])
    rig = Rig(folder, file, flows)
    rig.launch()
    rig.file = {**file, "probe": [{**table, "carrier": "Red"} for table in file["probe"]]}
    rig.apply(must=True)
    time.sleep(8)
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.file = {**file, "sla": [{"max_loss_percent": 1.0}]} if CONTROL else file
    rig.apply(must=True)
    time.sleep(4)
    rig.wipe(*rig.probes())
    lose_and_restore(rig, folder / "backup")
    rig.start(*rig.probes())
    rig.order("recover", "--config", rig.config, must=True)
    time.sleep(5)
    second = rig.measures(60, "rows after the restore")
    carriers = {row["carrier"] for row in rig.final(start=second, segment="wan")[0]}
    return (
        carriers == {"Blue"},
        f"every process was given the file with Blue; new final rows name {carriers}; problems {rig.problems()}",
    )


main(test)
