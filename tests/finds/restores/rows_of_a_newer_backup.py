#!/usr/bin/python3 -B
# bug: warden-10, slow
"""An old backup is restored. A newer one turns up, and one collector is started on it, as the runbook says.

--control: the newer one is restored in the first place.
"""
import time

from rig.restores_and_edits import kinds, lose_and_restore
from rig.live_cluster import CONTROL, Rig, main, mesh, wait_for


def test(folder):
    rig = Rig(folder, *mesh(["north", "ops"]))
    rig.launch()
    rig.order("backup", "--to", folder / "old", must=True)
    start = (int(time.time()) + 12) // 10 * 10
    period = {"start": start, "end": start + 10, "segment": "wan", "src_site": "north", "dst_site": "ops"}
    time.sleep(start + 17 - time.time())
    rig.order("backup", "--to", folder / "new", must=True)
    lose_and_restore(rig, folder / ("new" if CONTROL else "old"))
    rig.order("recover", "--config", rig.config, must=True)
    rig.measures(60, "rows after the restore")
    rig.wipe("c2")
    rig.restore(folder / "new", "c2", must=True)
    rig.start("c2")
    wait_for(lambda: all(len(rig.final(at=c, **period)[0]) == 10 for c in rig.members), 60, "the rows to come back")
    rig.order("recover", "--config", rig.config, must=True)
    wait_for(lambda: rig.final(step=10, **period)[0], 10)
    answer = rig.get("paths", step=10, **period)
    return len(answer["rows"]) == 1 and not kinds(answer), (
        f"all 10 seconds are back; their roll-up has {len(answer['rows'])} rows and omissions {kinds(answer)}"
    )


main(test)
