#!/usr/bin/python3 -B
# bug: cooper-11, slow
"""Two sites' uplinks are down. One gives up its second hand-off, and the file is applied. The cluster is then lost
and restored, and the probes send what they spooled while that hand-off delivered every packet.

--control: the cluster is not lost.
"""

import math
import time

from rig.renewals_and_damage import lose_and_restore, upkeep


def give_up_the_handoff(rig, backup, flow):
    rig.cut_off("north-h", "ops-h", "ops-g")
    start = int(time.time()) + 5
    time.sleep(20)
    flow.until = time.time()
    time.sleep(3)
    rig.file["probe"].pop()
    rig.apply(must=True)
    time.sleep(4)
    if not upkeep.CONTROL:
        lose_and_restore(rig, backup)
    rig.cut_off()
    return start


def test(folder):
    file, flows = upkeep.mesh(["north", "ops", "south"])
    file["probe"].append(upkeep.probe("ops-g", "Blue"))
    flow = upkeep.Flow("north", "ops", "10.1.0.2", "10.2.0.2", 7001, [("north-h", 0), ("ops-g", 12000)])
    flow.until = math.inf
    flow.reach = lambda second, n: 0 if second > flow.until else None
    rig = upkeep.Rig(folder, file, [*flows, flow])
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    start = give_up_the_handoff(rig, folder / "backup", flow)
    period = {"start": start, "end": start + 12, "segment": "wan", "dst_port": 7001}
    upkeep.wait_for(lambda: len(rig.final("flows", **period)[0]) == 12, 90, "the spooled seconds")
    rows = rig.final("flows", **period)[0]
    counts = {field: sum(row[field] for row in rows) for field in ("sent", "delivered", "lost", "unknown")}
    return counts["lost"] == 0, f"the final rows of a flow that lost nothing have {counts}"


upkeep.main(test)
