#!/usr/bin/python3 -B
# bug: falconer-1, slow
"""P275, P5: after a restore, a carrier's total is `final` with nothing sent, and later `final` and `breached`.

The cluster is lost, and the probes spool. They are out of reach during `recover`, and come back later.
--control: they are in reach.
"""

import time

from rig.restore_steps import backed_up, restore, upkeep


def test(folder):
    rig, _ = backed_up(folder)
    rig.cut_off(*rig.probes())
    rig.wipe(*rig.members, *rig.etcd)
    start = int(time.time()) + 4
    time.sleep(14)
    if upkeep.CONTROL:
        rig.cut_off()
    restore(rig, folder / "backup")
    time.sleep(5)

    def total():
        line = rig.get("report", start=start, end=start + 10, carrier="Blue", format="json")["total"]
        return line["state"], line["outcome"], line["sent"], line["lost"]

    first = total()
    rig.cut_off()
    upkeep.wait_for(lambda: total() == ("final", "breached", 400, 20), 40, "the spooled seconds")
    return first[0] != "final" or first == total(), f"the total was {first}, and is now {total()}"


upkeep.main(test)
