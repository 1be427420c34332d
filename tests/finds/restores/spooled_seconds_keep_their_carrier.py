#!/usr/bin/python3 -B
# bug: cooper-10, slow
"""Two sites' uplinks are down. Their circuit passes from Blue to Red, and the file is applied. The cluster is then
lost and restored, and the sites send what they spooled while the circuit was Blue's.

--control: there is another backup after the `apply`.
"""

import time

from rig.renewals_and_damage import lose_and_restore, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops", "south"])
    file["sla"] = [{"max_loss_percent": 1.0}]
    rig = upkeep.Rig(folder, file, flows)
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.cut_off("north-h", "ops-h")
    start = int(time.time()) + 6
    time.sleep(24)
    for probe in file["probe"]:
        probe["carrier"] = "Red"
    rig.apply(must=True)
    time.sleep(6)
    if upkeep.CONTROL:
        rig.order("backup", "--to", folder / "backup", must=True)
    lose_and_restore(rig, folder / "backup")
    rig.cut_off()
    rig.measures(60, "new rows")
    period = {"start": start, "end": start + 15, "src_site": "north", "dst_site": "ops", "segment": "wan"}
    upkeep.wait_for(lambda: len(rig.final(**period)[0]) == 15, 30)
    wrong = sum(row["carrier"] == "Red" and row["lost"] > 0 for row in rig.final(**period)[0])
    report = rig.get("report", format="json", **period)
    lines = [(line["carrier"], line["state"], line["outcome"]) for line in report["lines"]]
    return not wrong, f"{wrong} of Blue's 15 seconds give their loss to Red; report {lines} {report['unavailable']}"


upkeep.main(test)
