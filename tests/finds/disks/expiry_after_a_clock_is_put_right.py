#!/usr/bin/python3 -B
# bug: courier-3, slow
"""P80, P172: one collector's wrong clock changes nothing, and seconds stay for their retention, here 58 minutes.

All collectors restart, and c1 comes first, with its clock a day behind. --control: its clock is right.
"""

import os
import time

from rig.disk_case import CONTROL, main, rows
from rig.disk_cluster import HERE, sh

os.environ.update(SPEED="20", SPAN="1200")


def case(rig):
    sh(f"gcc -shared -fPIC -o {rig.dir}/behind.so {HERE}/clock_behind.c")
    began = time.time()
    rig.up(age=7200)

    def served():
        return [rows(rig, name, start=rig.t0, end=rig.t0 + 100, state="final") for name in rig.collectors]

    assert rig.wait(lambda: all(any(rig.data(name).glob("results/*/minutes_*")) for name in rig.collectors), 200)
    before = served()
    assert before[0][0]
    for name in rig.collectors:
        rig.kill(name)
    if not CONTROL:
        os.environ["LD_PRELOAD"] = f"{rig.dir}/behind.so"
    rig.start("c1")
    os.environ.pop("LD_PRELOAD", None)
    time.sleep(4)
    rig.start("c2")
    rig.start("c3")
    assert rig.wait(rig.settled, 60)
    time.sleep(20)
    after = served()
    return after == before, (
        f"{time.time() - began:.0f} s after the first row, the collectors serve {[len(one[0]) for one in after]} "
        f"of {len(before[0][0])} final rows, and c1 names {after[0][1]}"
    )


main(case, sites="hh", rate=20, disk_mib=1024, extra="[retention]\nflow_seconds_days = 0.04\n")
