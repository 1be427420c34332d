#!/usr/bin/python3 -B
# bug: warden-7, slow
"""Running collectors are given a keys.txt with one flipped bit ("c2" reads "c3"), and 5 s later the good one again.

--twice: the bad copy has the list twice, as after `cat >>`. --control: it is cut short instead.
"""
import sys
import time

from rig.live_cluster import CONTROL, Rig, main, mesh, wait_for


def test(folder):
    rig = Rig(folder, *mesh(["north", "ops"]), bundles=True)
    rig.launch()
    keys = rig.secrets / "keys.txt"
    good = keys.read_text()
    keys.write_text(
        good[:200] if CONTROL else good * 2 if "--twice" in sys.argv else good.replace("collector/c2 ", "collector/c3 ")
    )
    time.sleep(5)
    keys.write_text(good)

    def refused():
        return [problem for problem in rig.problems() if "replaced" in problem]

    wait_for(lambda: not refused(), 15)
    measures = rig.measures(12)
    return (
        bool(measures) and not refused(),
        f"with the good file back, {'rows turn' if measures else 'nothing turns'} final; {refused()}",
    )


main(test)
