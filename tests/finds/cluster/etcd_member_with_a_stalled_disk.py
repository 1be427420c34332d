#!/usr/bin/python3 -B
# bug: margin-1, slow
"""P237, B144: an etcd member whose disk has stalled still answers from memory, but is no failure to spare.
--control leaves its disk alone."""
import os
from rig.fault_case import CONTROL, World, main
from rig.fault_cluster import sh


def play(case):
    def spare():
        return (case.get("c1", "status", 3) or {"margin": {}})["margin"].get("etcd_members")

    disk = case.dir / "e3"
    if not os.path.ismount(disk) or not case.wait(lambda: spare() == 1, 30):
        raise RuntimeError("e3 has no disk of its own, or is not sound")
    if CONTROL:
        return not case.wait(lambda: spare() == 0, 15), f"{spare()} to spare"
    sh(f"fsfreeze -f {disk}")
    try:
        case.until(20)
        said = spare()
    finally:
        sh(f"fsfreeze -u {disk}")
    return said == 0 and case.wait(lambda: spare() == 1, 30), f"{said} to spare in the stall, and {spare()} after it"


main(play, World(sites=["ops", "south"], rate=100))
