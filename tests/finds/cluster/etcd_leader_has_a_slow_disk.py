#!/usr/bin/python3 -B
# bug: stress-7, slow
"""An etcd leader with a slow disk must give way, and be named. Each of its syncs takes 600 ms for 40 s, by strace.

--control leaves its disk fast. Run it as root from the project's root."""

import subprocess
import time

from rig.fault_case import CONTROL, World, main
from rig.fault_cluster import sh


def play(case):
    case.final_through(5)
    first = case.etcd_leader()
    pid = case.proc[first].pid
    # Its child, which times the disk, is on the same one.
    pids = [pid, *sh(f"pgrep -P {pid}").stdout.split()]
    delay = f"inject=fdatasync,fsync:delay_enter={1 if CONTROL else 600_000}"
    tracer = subprocess.Popen(
        ["strace", "-fqq", "-o/dev/null", "-etrace=fdatasync,fsync", "-e", delay, *(f"-p{one}" for one in pids)]
    )
    began, worst, named = time.time(), 0, None
    while (spent := time.time() - began) < 40:
        status = case.get("c2", "status")
        worst = max(worst, time.time() - status["oldest_unfinished"] - 1) if spent > 10 else 0
        if named is None and any(f"etcd member {first} " in problem for problem in status["problems"]):
            named = spent
        time.sleep(0.5)
    tracer.terminate()
    last = case.etcd_leader()
    held = (last == first and named is None) if CONTROL else (last != first and named is not None and named < 10)
    return held and worst < 5, (
        f"the leader was {first} and is {last}; it was named after {named and round(named)} s; "
        f"from 10 s on, results were up to {worst:.0f} s late"
    )


main(play, World(rate=100, flows=3))
