#!/usr/bin/python3 -B
# bug: cooper-3, slow
"""Two of three machines are lost, and a third site's probe with them. The survivor refuses all reports for 25 s.
The operator follows "Two collectors are lost for good". With --restore no probe dies, and a backup is restored.

--control: the probes cannot reach the survivor meanwhile.
"""

import sys
import time

from rig.renewals_and_damage import lose_and_restore, upkeep


def go_on_without_two(rig):
    rig.wipe(*rig.etcd)
    rig.start(*rig.etcd, "c4", "c5")
    upkeep.wait_for(lambda: rig.order("recover", "--without", "c1", "c2").returncode == 0, 90, "recover")
    for old, new in ("c1", "c4"), ("c2", "c5"):
        rig.order("replace-collector", old, rig.member(new), must=True)
    rig.members = ["c3", "c4", "c5"]
    rig.order("recover", must=True)
    rig.order("retire", "south-h", must=True)


def test(folder):
    restores = "--restore" in sys.argv
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops", "south"]), etcd=3)
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    if upkeep.CONTROL:
        rig.cut_off(*rig.probes())
    rig.wipe("c1", "c2", "e1", "e2", *([] if restores else ["south-h"]))
    start = int(time.time()) + 10
    time.sleep(25)
    lose_and_restore(rig, folder / "backup") if restores else go_on_without_two(rig)
    rig.cut_off()
    rig.measures(60, "new rows", paths=2)
    period = {"start": start, "end": start + 15, "src_site": "north", "dst_site": "ops", "segment": "wan"}
    upkeep.wait_for(lambda: len(rig.final(**period)[0]) == 15, 20)
    rows, named = rig.final(**period)
    measured = sum(map(upkeep.whole, rows))
    return measured == 15, f"{measured} of 15 spooled seconds are measured; {rig.spooled()} batches are left; {named}"


upkeep.main(test)
