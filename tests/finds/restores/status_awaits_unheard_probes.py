#!/usr/bin/python3 -B
# bug: falconer-3, slow
"""P114, P35: after a restore, the status has nothing unfinished while rows wait for probes that it has yet to hear.

--control: the same probes are cut off with no restore.
"""

import time

from rig.restore_steps import backed_up, restore, upkeep


def test(folder):
    rig, _ = backed_up(folder)
    rig.cut_off(*rig.probes())
    if not upkeep.CONTROL:
        restore(rig, folder / "backup")
    start = int(time.time()) + 2
    time.sleep(20)
    kinds = {omission["kind"] for omission in rig.get("paths", start=start, end=start + 5)["omissions"]}
    if "awaited" not in kinds:
        raise RuntimeError(f"no row is awaited: {kinds}")
    status = rig.get("status")
    oldest, holdups = status["oldest_unfinished"], [holdup["why"] for holdup in status["holdups"]]
    return bool(oldest and oldest <= start and holdups), f"rows are awaited; oldest_unfinished {oldest}, {holdups=}"


upkeep.main(test)
