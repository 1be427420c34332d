#!/usr/bin/python3 -B
# bug: tanner-6, slow
"""A backup is restored while both probes of a lane are cut off. They return, and then a newer backup turns up.

--control: they are not cut off.
"""

import time

from rig.old_programs import lose_and_restore, upkeep


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops", "south"]))
    rig.launch()
    rig.order("backup", "--to", folder / "old", must=True)
    start = (int(time.time()) + 12) // 10 * 10
    period = {"start": start, "end": start + 10, "segment": "wan", "src_site": "north", "dst_site": "south"}
    time.sleep(start + 7 - time.time())
    rig.order("backup", "--to", folder / "new", must=True)
    time.sleep(6)
    if not upkeep.CONTROL:
        rig.cut_off("north-h", "south-h")
    lose_and_restore(rig, folder / "old")
    rig.cut_off()
    rig.measures(60, "rows after the restore")
    rig.wipe("c2")
    rig.restore(folder / "new", "c2", must=True)
    rig.start("c2")
    upkeep.wait_for(lambda: rig.final(**period)[0], 60, "the rows to come back")
    time.sleep(5)
    rows, named = rig.final(step=10, **period)
    sent = [row["sent"] for row in rows]
    return sent == [200] or (not sent and bool(named)), f"the final sum of 200 packets has sent {sent}; {named}"


upkeep.main(test)
