#!/usr/bin/python3 -B
# bug: falconer-2, slow
"""P283, P147: if it hears no probe, `recover` says that no second is lost, or only the first after the backup.

The cluster measures for 20 s after its last backup, and is lost. The probes are out of reach during `recover`.
--control: they are in reach.
"""

import calendar
import re
import time

from rig.restore_steps import backed_up, restore, upkeep


def test(folder):
    rig, backup_end = backed_up(folder)
    time.sleep(20)
    newest = max(row["time"] for row in rig.final(segment="wan")[0])
    if not upkeep.CONTROL:
        rig.cut_off(*rig.probes())
    said = restore(rig, folder / "backup")
    rig.cut_off()
    rig.measures(40, "rows after the restore")
    if rig.final(start=backup_end + 2, end=newest + 1)[0]:
        raise RuntimeError("the rows since the backup are not gone")
    ends = [calendar.timegm(time.strptime(at, "%Y-%m-%d %H:%M:%S")) for at in re.findall(r"until (\S+ \S+)", said)]
    understates = "No second is lost" in said or bool(ends and max(ends) <= newest)
    return (
        not understates,
        f"{newest + 1 - backup_end} final seconds are gone, and recover says {said.strip()[-200:]!r}",
    )


upkeep.main(test)
