#!/usr/bin/python3 -B
# bug: tanner-3, slow
"""The carrier changes, and a backup is made. After a restore, `recover` is given the file from before that change.
The probes return after it.

--control: it is given today's file.
"""

import time

from rig.old_programs import upkeep


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops"]))
    rig.launch()
    stale = folder / "stale.toml"
    stale.write_text(rig.config.read_text())
    for probe in rig.file["probe"]:
        probe["carrier"] = "Red"
    rig.apply(must=True)
    time.sleep(8)
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.cut_off(*rig.probes())
    start = int(time.time()) + 4
    time.sleep(12)
    rig.wipe(*rig.members, *rig.etcd)
    rig.restore(folder / "backup", *rig.members, must=True, quiet=True)
    rig.start(*rig.etcd, *rig.members)
    # A refusal would do as well.
    if upkeep.CONTROL or rig.order("recover", "--config", stale).returncode:
        rig.order("recover", "--config", rig.config, must=True)
    rig.cut_off()
    period = {"start": start, "end": start + 10, "segment": "wan"}
    upkeep.wait_for(lambda: len(rig.final(**period)[0]) == 20, 60, "the spooled seconds")
    measured = sum(map(upkeep.whole, rig.final(**period)[0]))
    carriers = {row["carrier"] for row in rig.final(start=rig.measures(60, "new rows"), segment="wan")[0]}
    saw = f"{measured} of 20 spooled rows are measured, and new rows name {carriers}; problems {rig.problems()}"
    return measured == 20 and carriers == {"Red"}, saw


upkeep.main(test)
