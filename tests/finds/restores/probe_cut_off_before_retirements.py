#!/usr/bin/python3 -B
# bug: tanner-7, slow
"""North's edge probe and ops's hand-off are cut off, and retired. The cluster is then lost, with the folder of north's
hand-off, and restored.

--control: the edge probe is not cut off.
"""

import time

from rig.old_programs import lose_and_restore, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    file["probe"].append(upkeep.probe("north-e", None, "edge"))
    flows[0].hops = [upkeep.Hop("north-e", 0), upkeep.Hop("north-h", 100), upkeep.Hop("ops-h", 12000)]
    flows[1].hops.append(upkeep.Hop("north-e", 12300))
    rig = upkeep.Rig(folder, file, flows)
    rig.launch()
    follower, known = upkeep.Follower(rig), {}
    rig.order("backup", "--to", folder / "backup", must=True)
    time.sleep(3)
    away = ["ops-h"] if upkeep.CONTROL else ["ops-h", "north-e"]
    rig.cut_off(*away)
    rig.order("retire", *away, must=True)
    time.sleep(18)
    rig.audit(known)
    rig.wipe(*rig.members, *rig.etcd, "north-h")
    rig.start("north-h")
    rig.cut_off()
    lose_and_restore(rig, folder / "backup")
    rig.measures(60, "rows after the restore")
    time.sleep(8)
    changed, twice = rig.audit(known)[0], follower.audit()[1]
    return not changed and not twice, f"{len(changed)} final rows changed, and the stream gave {twice} twice"


upkeep.main(test)
