#!/usr/bin/python3 -B
# bug: tanner-2, slow
"""A cluster of 0.7.0 ($RELEASE_0_7) is lost with one probe's folder, and restored. Later it is upgraded.

--control: it is restarted on 0.7.0.
"""

import time

from rig.old_programs import lose_and_restore, old_release, restart_on, upkeep


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops"]), binary=old_release())
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.wipe(*rig.members, *rig.etcd, "north-h")
    start = int(time.time()) + 5
    time.sleep(18)
    rig.start("north-h")
    lose_and_restore(rig, folder / "backup")
    rig.measures(60, "rows after the restore")
    time.sleep(20)
    period = {"start": start, "end": start + 10, "src_site": "ops", "dst_site": "north", "segment": "wan"}
    if not rig.final(**period)[1]:
        raise RuntimeError("0.7.0 names no hole")
    restart_on(rig, old_release() if upkeep.CONTROL else upkeep.SOJOURN)

    def is_covered():
        rows, named = rig.final(**period)
        return len(rows) == 10 or any("has lost" in one for one in named)

    held = upkeep.wait_for(is_covered, 20)
    rows, named = rig.final(**period)
    return bool(held), f"10 lost seconds have {len(rows)} rows, and name {named}; problems {rig.problems()}"


upkeep.main(test)
