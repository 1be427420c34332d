#!/usr/bin/python3 -B
# bug: falconer-7, slow
"""P269, P270: after the upgrade from 0.7.0 ($RELEASE_0_7), `verify` prints another hash for the same report.

Red's leg from a to the hub is dead, so Blue's report on legs has a line for one direction only. It is made and proved
on 0.7.0, and its hash is handed over.
--control: Red's leg works, and the report has both directions.
"""

import os
import time

from rig.claims import hashes, hubnet, replay, upkeep

from rig.levels import upgrade

T0 = 1767225600


def test(folder):
    file, flows = hubnet.network()
    for flow in flows:
        flow.rate = 4
    if not upkeep.CONTROL:
        flows[0].reach = lambda second, n: 2 if second - T0 > 20 else None
    file["sla"] = [{"max_loss_percent": 1.0}]
    rig = upkeep.Rig(folder, file, flows, binary=os.environ["RELEASE_0_7"])
    rig.start(*rig.etcd, *rig.members)
    upkeep.wait_for(rig.ready, 90, "the collectors")
    replay(rig, T0, 130)
    upkeep.wait_for(lambda: (rig.get("status")["oldest_unfinished"] or T0 + 999) > T0 + 120, 60, "final rows")
    time.sleep(3)
    request = ["--start", T0 + 60, "--end", T0 + 120, "--carrier", "Blue", "--segment", "leg", *rig.api()]
    (report := folder / "blue.csv").write_text(rig.run("report", *request, must=True, quiet=True).stdout)

    def proof():
        return hashes(rig.run("verify", report, *rig.api(), must=True).stdout)

    before = proof()
    rig.binary = upkeep.SOJOURN
    upgrade(rig, *rig.members)
    time.sleep(2)
    after = proof()
    return before == after, f"the hash was {before}, and is now {after}"


upkeep.main(test)
