#!/usr/bin/python3 -B
# bug: cooper-6, slow
"""One bit flips in a backup's pack of minutes, whose seconds had expired. The cluster is restored from it.

The period is longer than that pack. It takes about five minutes. --control: no bit flips.
"""

import time

from rig.renewals_and_damage import flip_a_bit, lose_and_restore, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    file["sla"] = [{"max_loss_percent": 1.0}]
    file["retention"] = {"flow_seconds_days": 0.0001}
    rig = upkeep.Rig(folder, file, flows)
    start = rig.launch() // 60 * 60
    upkeep.wait_for(lambda: all(any(rig.data(c).glob("results/*/expired.v1")) for c in rig.members), 500, "expiry")
    end = int(next(rig.data("c1").glob("results/*/minutes_1_*")).name.split("_")[4]) + 60
    time.sleep(end + 8 - time.time())
    period = {"start": start, "end": end, "src_site": "north", "dst_site": "ops", "segment": "wan"}
    rig.order("backup", "--to", folder / "backup", must=True)
    if not upkeep.CONTROL:
        flip_a_bit(next(folder.glob("backup/results/*/minutes_1_*")))
    lose_and_restore(rig, folder / "backup")
    rig.measures(60, "new rows")
    upkeep.wait_for(lambda: rig.order("recover", "--config", rig.config).returncode == 0, 90, "recover")
    intact = sum(row["sent"] for row in rig.final(step=60, **period)[0])
    if not intact:
        raise RuntimeError("no minute is left")
    summed = sum(row["sent"] for row in rig.final(step="all", state=None, **period)[0])
    report = rig.get("report", format="json", **period)
    lines = [(line["sent"], line["outcome"]) for line in report["lines"]]
    upkeep.say("named:", report["unavailable"], "problems:", rig.problems())
    return summed >= intact, f"the intact minutes have {intact} packets, their summary {summed}, the report {lines}"


upkeep.main(test)
