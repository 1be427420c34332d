#!/usr/bin/python3 -B
# bug: tanner-1, slow
"""A cut-off probe is retired. The cluster is then lost, with the folder of the probe at the other end, and restored.

--level-1: the cluster comes from 0.7.0, and a third site's probe hears all that happens.
--control: the other probe keeps its folder.
"""

import sys
import time

from rig.old_programs import lose_and_restore, old_release, restart_on, upkeep


def test(folder):
    upgrades = "--level-1" in sys.argv
    sites = ["north", "ops"] + ["south"] * upgrades
    rig = upkeep.Rig(folder, *upkeep.mesh(sites), binary=old_release() if upgrades else upkeep.SOJOURN)
    rig.launch()
    if upgrades:
        restart_on(rig, upkeep.SOJOURN)
    follower, known = upkeep.Follower(rig), {}
    rig.order("backup", "--to", folder / "backup", must=True)
    time.sleep(3)
    rig.cut_off("ops-h")
    rig.order("retire", "ops-h", must=True)
    time.sleep(18)
    rig.audit(known)
    rig.wipe(*rig.members, *rig.etcd)
    rig.stop("north-h") if upkeep.CONTROL else rig.wipe("north-h")
    rig.start("north-h")
    rig.cut_off()
    lose_and_restore(rig, folder / "backup")
    rig.measures(60, "rows after the restore")
    time.sleep(8)
    changed, twice = rig.audit(known)[0], follower.audit()[1]
    return not changed and not twice, f"{len(changed)} final rows changed, and the stream gave {twice} twice"


upkeep.main(test)
