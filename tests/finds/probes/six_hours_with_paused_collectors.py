#!/usr/bin/python3 -B
# bug: courier-4, slow
"""P36, P32: a slot is given up only after 6 hours of running time, and not if its probe offers it.

s1's probe is cut off for 30 s. Then the collectors are paused for 6.1 hours by their steady clocks, which later.c moves
on. The probe returns 8 s after they wake. --control: 5.9 hours. --killed: they are down for the 6.1 hours instead.
"""

import os
import struct
import sys
import time
from pathlib import Path

from rig.disk_case import CONTROL, brief, compare, main, option, sleep_until
from rig.disk_cluster import PROGRAM, SOJOURN, sh

KILLED = "--killed" in sys.argv


def case(rig):
    later, program = rig.dir / "later", rig.dir / "program"
    sh(f"gcc -shared -fPIC -o {later}.so {Path(__file__).parents[2]}/rig/clock_later.c")
    later.write_bytes(bytes(8))
    program.write_text(f'#!/bin/sh\nLATER={later} LD_PRELOAD={later}.so exec {SOJOURN} "$@"\n')
    program.chmod(0o755)
    PROGRAM.update(dict.fromkeys(rig.collectors, str(program)))
    rig.up()
    sleep_until(rig.t0 + 8)
    rig.cut(link := rig.between(["s1-h1"], rig.collectors))
    sleep_until(rig.t0 + 38)
    for name in rig.collectors:
        (rig.kill if KILLED else rig.pause)(name)
    os.pwrite(os.open(later, os.O_WRONLY), struct.pack("q", int(3600 * (5.9 if CONTROL else 6.1))), 0)
    time.sleep(5)
    for name in rig.collectors:
        (rig.start if KILLED else rig.resume)(name)
    time.sleep(8)
    rig.cut(link, False)
    assert rig.wait(lambda: ((rig.get("c1", "status") or {}).get("oldest_unfinished") or 0) > rig.t0 + 60, 90)
    kinds = compare(rig, "c1", rig.t0 + 2, rig.t0 + 30)[0]
    return set(kinds) == {"right"}, f"final rows: {brief(kinds)}"


main(case, sites="hhh", rate=200, disk_mib=1024, collectors=option("--collectors", 3))
