#!/usr/bin/python3 -B
# bug: cooper-2, slow
"""A backup is made while a site's edge probe is cut off, and `wan` goes on. The cluster is then lost and restored.

--control: the probe's uplink is mended before the backup, and not after it.
"""

import time

from rig.renewals_and_damage import lose_and_restore, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    file["probe"].append(upkeep.probe("north-e", None, "edge"))
    file["sla"] = [{"max_loss_percent": 1.0}]
    flows[0].hops = [upkeep.Hop("north-e", 0), upkeep.Hop("north-h", 100), upkeep.Hop("ops-h", 12000)]
    flows[0].reach = lambda second, n: 2 if n % 4 == 0 else None
    flows[1].hops.append(upkeep.Hop("north-e", 12300))
    rig = upkeep.Rig(folder, file, flows)
    start = (rig.launch() // 10 + 2) * 10
    period = {"start": start, "end": start + 20, "src_site": "north", "dst_site": "ops", "segment": "wan"}

    def mend():
        rig.cut_off()
        upkeep.wait_for(lambda: rig.get("status")["oldest_unfinished"] > start + 22, 60, "the backlog")

    def read():
        seconds, sums = (rig.final(step=step, **period) for step in (1, 10))
        line = rig.get("report", format="json", **period)["lines"][0]
        upkeep.say("named:", sums[1], "report:", {f: line[f] for f in ("state", "sent", "lost", "coverage_percent")})
        return len(seconds[0]), len(sums[0]), line["outcome"]

    rig.cut_off("north-e")
    upkeep.wait_for(lambda: len(rig.final(step=10, **period)[0]) == 2, 90, "the sums")
    time.sleep(3)
    if upkeep.CONTROL:
        mend()
    before = read()
    rig.order("backup", "--to", folder / "backup", must=True)
    mend()
    lose_and_restore(rig, folder / "backup")
    rig.measures(60, "rows after the restore")
    after = read()
    return after == before, f"final seconds, final sums and the report: {before} in the backup, {after} once restored"


upkeep.main(test)
