#!/usr/bin/python3 -B
# bug: cooper-4, slow
"""The cluster is lost, and a site's edge probe with it. The hand-offs spool for 25 s, and reach no collector.
The operator follows "The whole cluster is lost", whose last step retires the dead probe.

--control: the edge probe survives.
"""

import time

from rig.renewals_and_damage import lose_and_restore, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    file["probe"].append(upkeep.probe("ops-e", None, "edge"))
    flows[0].hops.append(upkeep.Hop("ops-e", 12300))
    rig = upkeep.Rig(folder, file, flows[:1])
    rig.launch()
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.wipe(*rig.members, *rig.etcd, *([] if upkeep.CONTROL else ["ops-e"]))
    start = int(time.time()) + 10
    time.sleep(25)
    lose_and_restore(rig, folder / "backup")
    if not upkeep.CONTROL:
        rig.order("retire", "ops-e", must=True)
    rig.measures(60, "new rows")
    period = {"start": start, "end": start + 15, "src_site": "north", "dst_site": "ops", "segment": "wan"}
    upkeep.wait_for(lambda: len(rig.final(**period)[0]) == 15, 20)
    rows, named = rig.final(**period)
    measured = sum(map(upkeep.whole, rows))
    return measured == 15, f"{measured} of 15 seconds that both hand-offs spooled have a `wan` row; {named}"


upkeep.main(test)
