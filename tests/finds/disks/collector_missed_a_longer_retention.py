#!/usr/bin/python3 -B
# bug: cooper-12, slow
"""The retention of seconds is raised to a week while c1 is cut off for 45 s. It takes about four minutes.

--control: c1 is cut off just after the `apply`.
"""

import time

from rig.renewals_and_damage import upkeep


def test(folder):
    file, flows = upkeep.mesh(["north", "ops"])
    file["retention"] = {"flow_seconds_days": 0.0004}
    rig = upkeep.Rig(folder, file, flows)
    start = rig.launch()
    upkeep.wait_for(lambda: any(rig.data("c1").glob("results/*/minutes_1_*")), 500, "a pack of minutes")
    if not upkeep.CONTROL:
        rig.cut_off("c1")
    file["retention"] = {"flow_seconds_days": 7}
    rig.apply(must=True)
    time.sleep(3)
    rig.cut_off("c1")
    time.sleep(42)
    rig.cut_off()
    rig.measures(60, "c1's return", at="c1")

    def answers():
        return [rig.final(at=name, start=start, end=start + 60, segment="wan") for name in rig.members]

    held = upkeep.wait_for(lambda: all(len(rows) == 120 for rows, _ in answers()), 30)
    seen = [(len(rows), named) for rows, named in answers()]
    return bool(held), f"c1 to c3 give {seen}; problems {rig.problems()}"


upkeep.main(test)
