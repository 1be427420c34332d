#!/usr/bin/python3 -B
# bug: falconer-4, slow, open
"""P151, P286: a backup that turns up after the cluster was founded anew cannot be brought in as the runbook says.

All is lost, no backup is at hand, and the operator follows "Results are lost". The backup is then found, and one
collector is started on it.
--control: an older backup was at hand, and was restored.
"""

import time

from rig.restore_steps import backed_up, upkeep


def test(folder):
    rig, older_end = backed_up(folder)
    time.sleep(6)
    wanted = {upkeep.key(row) for row in rig.final(start=older_end)[0]}
    rig.order("backup", "--to", folder / "found", must=True)
    rig.wipe(*rig.members, *rig.etcd)
    if upkeep.CONTROL:
        rig.restore(folder / "backup", *rig.members, must=True, quiet=True)
    rig.start(*rig.etcd, *rig.members)
    rig.order("recover", "--config", rig.config, must=True)
    rig.measures(40, "rows after the loss")
    rig.wipe("c1")
    rig.restore(folder / "found", "c1", must=True)
    rig.start("c1")
    is_back = upkeep.wait_for(lambda: wanted <= {upkeep.key(row) for row in rig.final(at="c2")[0]}, 25)
    return bool(wanted and is_back), f"{len(wanted)} rows are back: {bool(is_back)}; c1 says {rig.problems('c1')}"


upkeep.main(test)
