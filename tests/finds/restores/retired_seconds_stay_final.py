#!/usr/bin/python3 -B
# bug: warden-1, slow
"""Two cut-off probes are retired, so their seconds turn final. The cluster is then lost and restored, and they return.

--control: they are not retired.
"""
import time

from rig.restores_and_edits import lose_and_restore
from rig.live_cluster import CONTROL, Follower, Rig, main, mesh


def test(folder):
    rig = Rig(folder, *mesh(["north", "ops", "south"]))
    rig.launch()
    follower, known = Follower(rig), {}
    rig.order("backup", "--to", folder / "backup", must=True)
    time.sleep(3)
    rig.cut_off("north-h", "south-h")
    if not CONTROL:
        rig.order("retire", "north-h", "south-h", must=True)
    time.sleep(15)
    rig.audit(known)
    lose_and_restore(rig, folder / "backup")
    rig.cut_off()
    rig.order("recover", "--config", rig.config, must=True)
    rig.measures(60, "rows after the restore")
    time.sleep(8)
    changed = rig.audit(known)[0]
    twice = follower.audit()[1]
    return not changed and not twice, f"{len(changed)} final rows changed, and the stream gave {twice} twice"


main(test)
