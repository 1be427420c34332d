"""Restarts collectors on an earlier release."""

import os
import signal

from rig.renewals_and_damage import lose_and_restore, upkeep  # noqa: F401


def old_release():
    return os.environ["RELEASE_0_7"]


def restart_on(rig, binary):
    """Step 1 of the runbook's upgrade."""
    rig.binary = binary
    for name in rig.members + rig.probes():
        rig.stop(name, how=signal.SIGTERM)
        rig.start(name)
        upkeep.wait_for(rig.ready, 60, name)
    rig.measures(60, "rows after the restarts")
