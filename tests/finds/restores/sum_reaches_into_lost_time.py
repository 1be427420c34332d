#!/usr/bin/python3 -B
# bug: cooper-5, slow
"""The cluster is lost, and one probe's disk with it. The probe starts again in the middle of a 20 s step.

--control: the probe keeps its folder.
"""

import time

from rig.renewals_and_damage import lose_and_restore, upkeep


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops"]))
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.wipe(*rig.members, *rig.etcd)
    rig.stop("north-h") if upkeep.CONTROL else rig.wipe("north-h")
    start = (int(time.time() + 5) // 20 + 1) * 20
    time.sleep(start + 12 - time.time())
    rig.start("north-h")
    lose_and_restore(rig, folder / "backup")
    time.sleep(max(0, start + 20 - time.time()))
    rig.measures(60, "new rows")
    period = {"start": start, "end": start + 20, "src_site": "ops", "dst_site": "north", "segment": "wan"}
    upkeep.wait_for(lambda: rig.final(step=20, **period)[0], 10)
    rows, named = rig.final(step=20, **period)
    sent = [row["sent"] for row in rows]
    return sent == [400] or (not sent and bool(named)), f"the final sum of 400 packets has sent {sent}; {named}"


upkeep.main(test)
