"""Steps for scripts that restore a backup."""

import time

from rig.claims import upkeep


def restore(rig, backup):
    """The runbook's "The whole cluster is lost". Returns what `recover` says."""
    rig.wipe(*rig.members, *rig.etcd)
    rig.restore(backup, *rig.members, must=True, quiet=True)
    rig.start(*rig.etcd, *rig.members)
    return rig.order("recover", "--config", rig.config, must=True).stdout


def backed_up(folder):
    """Two sites that lose 5% against a threshold of 1%, and the first second that a backup of them may lack."""
    file, flows = upkeep.mesh(["north", "ops"])
    file["sla"] = [{"max_loss_percent": 1.0}]
    rig = upkeep.Rig(folder, file, flows)
    rig.launch()
    time.sleep(4)
    rig.order("backup", "--to", folder / "backup", must=True)
    return rig, int(time.time())
