#!/usr/bin/python3 -B
# bug: tanner-5, slow
"""The cluster is lost and restored, and what the probes spooled meanwhile is measured. Then it happens again.

--control: it happens once.
"""

import time

from rig.old_programs import lose_and_restore, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    rig = upkeep.Rig(folder, {**file, "sla": [{"max_loss_percent": 1.0}]}, flows)
    rig.launch()

    def restore(outage):
        rig.order("backup", "--to", folder / "backup", must=True)
        rig.wipe(*rig.members, *rig.etcd)
        time.sleep(outage)
        lose_and_restore(rig, folder / "backup")
        rig.measures(60, "rows after the restore")

    def read():
        rows, named = rig.final(**period)
        return len(rows), named, [line["outcome"] for line in rig.get("report", format="json", **period)["lines"]]

    start = int(time.time()) + 5
    period = {"start": start, "end": start + 15, "src_site": "north", "dst_site": "ops", "segment": "wan"}
    restore(20)
    upkeep.wait_for(lambda: read()[:2] == (15, []), 30, "the spooled seconds")
    before = read()
    if not upkeep.CONTROL:
        restore(0)
    return read() == before, f"the first outage's rows, omissions and report were {before}, and are {read()}"


upkeep.main(test)
