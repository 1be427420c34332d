#!/usr/bin/python3 -B
# bug: cooper-1, slow
"""A probe's certificate expires, and the probe is restarted. It is renewed 20 s later. Its service keeps restarting it.

--control: it loses its connections, but is not restarted.
"""

import signal
import time

from rig.renewals_and_damage import renew, shorten, upkeep


def test(folder):
    rig = upkeep.Rig(folder, *upkeep.mesh(["north", "ops"]))
    expiry = int(time.time()) + 25
    shorten(rig.secrets, "probe/north-h", expiry)
    rig.launch()
    time.sleep(max(0, expiry + 1 - time.time()))
    rig.cut_off("north-h")
    time.sleep(2)
    rig.cut_off()
    if not upkeep.CONTROL:
        rig.stop("north-h", how=signal.SIGTERM)
        rig.start("north-h")
    start, exits = int(time.time()) + 4, 0
    for turn in range(12):
        time.sleep(2)
        if turn == 10:
            renew(rig)
        if rig.running["north-h"].poll() is not None:
            exits += 1
            rig.start("north-h")
    period = {"start": start, "end": start + 15, "segment": "wan"}
    upkeep.wait_for(lambda: len(rig.final(**period)[0]) == 30, 60, "the rows of that time")
    measured = sum(map(upkeep.whole, rig.final(**period)[0]))
    return measured == 30, f"the probe exited {exits} times, and {measured} of 30 rows before the renewal are measured"


upkeep.main(test)
