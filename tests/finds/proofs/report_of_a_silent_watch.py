#!/usr/bin/python3 -B
# bug: carter-3, slow
"""P269: `verify` proves a true report.

The network has a watch with an [[sla]] that names no site. The report is for some seconds in which no site sent
anything, so its only line is the watch's, from "any" to "any". --control sends traffic in those seconds."""

import subprocess

from rig.fault_case import CONTROL, World, main
from rig.fault_cluster import SOJOURN


def play(case):
    api = case.relay()
    case.until(14)
    period = ["--start", str(case.t0 + 1), "--end", str(case.t0 + 5)]
    report = subprocess.check_output([SOJOURN, "report", *period, *api], text=True)
    done = subprocess.run([SOJOURN, "verify", "-", *api], input=report, capture_output=True, text=True)
    return done.returncode == 0, f"of a report with {len(report.splitlines()) - 1} lines: {done.stdout}{done.stderr}"


world = World(sites=["ops", "south"], rate=100)
world.groups, world.senders = [], ["ops"] * CONTROL
main(play, world)
