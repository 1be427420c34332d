#!/usr/bin/python3 -B
# bug: drayman-3, slow
"""P269: after a restore, `verify` refuses a carrier's true report for a period that the backup holds whole.

The report is made and verified, and a backup is taken 15 s after its period. The cluster is lost and restored.
--control: the report is that of all carriers.
"""

import time

from rig.renewals_and_damage import lose_and_restore, upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    file["sla"] = [{"max_loss_percent": 1.0}]
    rig = upkeep.Rig(folder, file, flows)
    start = rig.launch()
    end = start + 10
    upkeep.wait_for(lambda: rig.get("status")["oldest_unfinished"] > end + 15, 60, "final rows")
    request = ["report", "--start", start, "--end", end, *([] if upkeep.CONTROL else ["--carrier", "Blue"])]
    report = folder / "report.csv"
    report.write_text(rig.run(*request, *rig.api(), must=True, quiet=True).stdout)
    rig.run("verify", report, *rig.api(), must=True)
    rig.order("backup", "--to", folder / "backup", must=True)
    time.sleep(3)
    lose_and_restore(rig, folder / "backup")
    rig.measures(60, "new rows")
    again = rig.run(*request, *rig.api(), quiet=True)
    upkeep.say("made again, the report exits", again.returncode, "and is the same:", again.stdout == report.read_text())
    done = rig.run("verify", report, *rig.api(), quiet=True)
    return done.returncode == 0, f"for a period that ends at {time.ctime(end)}, verify says {done.stdout[:300]!r}"


upkeep.main(test)
