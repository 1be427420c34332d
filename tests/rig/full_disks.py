#!/usr/bin/python3 -B
"""Two sites are cut off until the collectors' disks are nearly full, and one comes back 30 s before the other. From
then on the oldest unfinished second must keep moving. --control: the disks have room. Options: --outage SECONDS."""
import shutil
import time

from rig.disk_case import CONTROL, brief, compare, main, option, say, sleep_until

LONGEST_PAUSE = 15


def oldest_unfinished(rig):
    return (rig.get("c1", "status") or {}).get("oldest_unfinished") or rig.t0


def case(rig):
    rig.up()
    sleep_until(rig.t0 + 35)
    if oldest_unfinished(rig) < rig.t0 + 25:
        raise RuntimeError("the cluster does not keep up even before the outage")
    last, first = rig.between(["s0-h1"], rig.collectors), rig.between(["s1-e", "s1-h1"], rig.collectors)
    rig.cut(last + first)
    time.sleep(option("--outage", 100))
    rig.cut(first, False)
    time.sleep(30)
    rig.cut(last, False)
    back = moved = time.time()
    oldest, pause = oldest_unfinished(rig), 0
    while oldest <= back and time.time() - moved < 90:
        time.sleep(1)
        pause = max(pause, time.time() - moved)
        if (now := oldest_unfinished(rig)) > oldest:
            oldest, moved = now, time.time()
        status = rig.get("c1", "status") or {"holdups": []}
        free = [shutil.disk_usage(rig.dir / name).free >> 20 for name in rig.collectors]
        say(oldest - rig.t0, "free MiB", free, [(one["since"] - rig.t0, one["why"]) for one in status["holdups"]])
    took = time.time() - back
    kinds, _ = compare(rig, "c1", rig.t0 + 5, int(back))
    held = pause <= LONGEST_PAUSE and list(kinds) == ["right"]
    return held, f"the backlog took {took:.0f} s, and stood still for {pause:.0f} s at most: {brief(kinds)}"


main(case, sites="hee", rate=8000, flows=4, collectors=3, disk_mib=400 if CONTROL else 84)
