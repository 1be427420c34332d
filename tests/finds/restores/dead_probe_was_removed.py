#!/usr/bin/python3 -B
# bug: warden-2, slow
"""After a restore, a dead probe is taken out of the network file.

--control: it is retired first.
"""
import time

from rig.restores_and_edits import lose_and_restore
from rig.live_cluster import CONTROL, Rig, main, mesh, probe, wait_for


def test(folder):
    file, flows = mesh(["north", "ops"])
    file["probe"].append(probe("ops-e", position="edge"))
    rig = Rig(folder, file, flows)
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.stop("ops-e")
    lose_and_restore(rig, folder / "backup")
    rig.order("recover", "--config", rig.config, must=True)
    if CONTROL:
        rig.order("retire", "ops-e", must=True)
    del file["probe"][2]
    rig.apply(must=True)
    removed = int(time.time())
    done = wait_for(lambda: (rig.get("status")["oldest_unfinished"] or 0) > removed, 60)
    live = rig.measures(30, "live rows")
    time.sleep(3)
    report = rig.run("report", *rig.api(), "--carrier", "Blue", "--start", live, "--end", live + 1, quiet=True).stdout
    total = next(line for line in report.splitlines() if ",wan,,,Blue," in line).split(",")[7]
    behind = int(time.time()) - rig.get("status")["oldest_unfinished"]
    return bool(done), (
        f"Blue's total of a later second is {total}, the oldest unfinished second is {behind} s old, "
        f"and the status has the problems {rig.problems()}"
    )


main(test)
