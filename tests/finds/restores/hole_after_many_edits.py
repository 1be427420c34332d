#!/usr/bin/python3 -B
# bug: warden-3, slow
"""A cluster is restored while its probes are out of reach. The network file is later edited 70 times.

--control: it is edited 5 times.
"""
import time

from rig.restores_and_edits import edit_often, kinds, lose_and_restore
from rig.live_cluster import CONTROL, Rig, main, mesh, wait_for


def test(folder):
    rig = Rig(folder, *mesh(["north", "ops"]))
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    start = int(time.time()) + 2
    period = {"start": start, "end": start + 8, "segment": "wan"}
    wait_for(lambda: len(rig.final(**period)[0]) == 16, 60, "the rows")
    rig.cut_off(*rig.probes())
    lose_and_restore(rig, folder / "backup")
    rig.order("recover", "--config", rig.config, must=True)
    rig.cut_off()
    rig.measures(60, "rows after the restore")
    wait_for(lambda: "lost" in kinds(rig.get("paths", **period)), 10, "the hole to be named")
    edit_often(rig, 5 if CONTROL else 70)
    answer = rig.get("paths", **period)
    code = rig.run("paths", *rig.api(), "--start", start, "--end", start + 8, quiet=True).returncode
    return (
        bool(kinds(answer)),
        f"16 lost rows read as {len(answer['rows'])} rows with omissions {kinds(answer)}; `paths` exits {code}",
    )


main(test)
