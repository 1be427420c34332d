#!/usr/bin/python3 -B
# bug: cooper-7, slow
"""A backup lacks one pack of seconds, but has the minutes that were made from it. The cluster is restored from it,
and `recover` is repeated if the status asks for that. It takes about three minutes.

--control: the pack is there.
"""

import time

from rig.renewals_and_damage import lose_and_restore, upkeep


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops"]))
    start = (rig.launch() // 60 + 1) * 60
    upkeep.wait_for(lambda: any(rig.data("c1").glob("results/*/minutes_1_*")), 500, "a pack of minutes")
    time.sleep(5)
    period = {"start": start, "end": start + 60, "step": 60, "segment": "wan"}
    rig.order("backup", "--to", folder / "backup", must=True)
    if not any(folder.glob("backup/results/*/minutes_1_*")):
        raise RuntimeError("the backup has no minutes")
    if not upkeep.CONTROL:
        next(folder.glob("backup/results/*/seconds_1_*")).unlink()
    lose_and_restore(rig, folder / "backup")
    rig.measures(60, "new rows")
    upkeep.say("after one `recover`:", [row["sent"] for row in rig.final(**period)[0]])
    if upkeep.wait_for(lambda: "sojourn recover" in str(rig.problems()), 10):
        rig.order("recover", "--config", rig.config, must=True)
    rows, named = rig.final(**period)
    sent = [row["sent"] for row in rows]
    return sent == [1200, 1200], f"the two rows of a minute that is intact on every disk have sent {sent}; {named}"


upkeep.main(test)
