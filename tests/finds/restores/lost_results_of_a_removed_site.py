#!/usr/bin/python3 -B
# bug: upkeep-4, slow
"""A site is removed after the last backup, and the cluster is then lost and restored by the runbook.

--rename: the site is renamed instead. --control: the file gets another edit.
"""
import signal
import sys
import time

from rig.live_cluster import CONTROL, Rig, main, mesh, wait_for


def test(folder):
    file, flows = mesh(["north", "ops", "south"])
    rig = Rig(folder, file, flows)
    rig.launch()
    time.sleep(3)
    rig.order("backup", "--to", folder / "backup", must=True)
    start = int(time.time()) + 3
    path = {"start": start, "end": start + 20, "src_site": "south", "dst_site": "ops", "segment": "wan"}
    wait_for(lambda: len(rig.final(**path)[0]) == 20, 60, "the rows")
    if CONTROL:
        file["sla"] = [{"max_loss_percent": 1.0}]
    elif "--rename" in sys.argv:
        file["site"][2]["name"] = file["probe"][2]["site"] = "isle"
    else:
        del file["site"][2], file["probe"][2]
    rig.apply(must=True)
    time.sleep(8)
    if "south-h" not in rig.probes():
        rig.stop("south-h", how=signal.SIGTERM)

    rig.wipe(*rig.members, *rig.etcd)
    rig.restore(folder / "backup", *rig.members, must=True, quiet=True)
    rig.start(*rig.etcd, *rig.members)
    rig.order("recover", "--config", rig.config, must=True)
    rig.measures(60, "rows after the restore", paths=2)
    answer = rig.get("paths", **path)
    kinds = sorted({omission["kind"] for omission in answer["omissions"]})
    printed = rig.run(
        "paths", *rig.api(), *(w for k, v in path.items() for w in ("--" + k.replace("_", "-"), v)), quiet=True
    )
    return len(answer["rows"]) == 20 or "lost" in kinds, (
        f"south -> ops had 20 final rows; it now has {len(answer['rows'])}, with omissions {kinds}, and "
        f"`paths` exits {printed.returncode}"
    )


main(test)
