#!/usr/bin/python3 -B
# bug: warden-8, slow
"""A backup is larger than the cap that its cluster had. It is restored under a network file with no cap.

--control: the backed-up cluster had no cap either.
"""
import time

from rig.restores_and_edits import lose_and_restore
from rig.live_cluster import CONTROL, Flow, Rig, main, mesh, toml, wait_for


def test(folder):
    file, flows = mesh(["north", "ops"])
    flows += [
        Flow("north", "ops", "10.1.0.1", "10.2.0.1", 8000 + n, [("north-h", 0), ("ops-h", 12000)], rate=1)
        for n in range(1500)
    ]
    rig = Rig(folder, file, flows)
    start = rig.launch() + 2
    period = {"start": start, "end": start + 30, "segment": "wan"}
    wait_for(lambda: list(rig.data("c1").glob("results/*/minutes_1_*")), 330, "a full page")
    time.sleep(2)
    rig.order("backup", "--to", folder / "backup", must=True)
    assert len(rig.final(**period)[0]) == 60
    if not CONTROL:
        rig.file = {**file, "retention": {"disk_cap_gib": 0.001}}
        rig.apply(must=True)
        wait_for(lambda: rig.final(**period)[1], 30, "the cap to bite")
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.file = file
    rig.config.write_text(toml(file))
    lose_and_restore(rig, folder / "backup")
    rig.order("recover", "--config", rig.config, must=True)
    rig.apply(must=True)
    rig.measures(60, "rows after the restore")
    rows, lacks = rig.final(**period)
    return len(rows) == 60, f"{len(rows)} of 60 rows that the backup holds came back; {lacks}"


main(test)
