#!/usr/bin/python3 -B
"""P269: `verify` proves a true report.

The network has a watch with an [[sla]] that names no site. The report is for some seconds in which no site sent
anything, so its only line is the watch's, from "any" to "any". --control sends traffic in those seconds."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "chaos"))
from case import CONTROL, World, main  # noqa: E402
from rig import SOJOURN  # noqa: E402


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
