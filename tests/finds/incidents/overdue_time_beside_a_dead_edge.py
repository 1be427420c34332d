#!/usr/bin/python3 -B
# bug: carter-4, slow
"""P279, P129, docs/incidents.md: time whose rows are overdue is named in `unavailable`, and the command then fails.

ops has an edge probe behind its hand-off, and that probe dies. Blue then fails for 5 s from south to ops. The lossy
seconds of `wan` wait for the edge. A reader asks for the incidents of `wan`. --control asks for all segments'."""

import subprocess

from rig.fault_case import CONTROL, World, main
from rig.fault_cluster import SOJOURN


def play(case):
    words = ["--start", str(case.t0), "--end", str(case.t0 + 14), *["--segment", "wan"] * (not CONTROL)]
    command = [SOJOURN, "incidents", *words, "--kind", "outage", "--format", "jsonl", *case.relay()]
    case.until(3)
    case.kill("ops-e")
    case.until(28)
    during = subprocess.run(command, capture_output=True, text=True)
    case.start("ops-e")
    case.final_through(14)
    if not case.wait(lambda: subprocess.run(command, capture_output=True).stdout, 10):
        raise RuntimeError("the outage was never listed")
    return during.returncode != 0 or bool(during.stdout), (
        f"14 s after the period the command listed {len(during.stdout.splitlines())} outages, exited "
        f"{during.returncode} and warned {during.stderr!r}; once the probe was back, it listed the outage"
    )


world = World(sites=["ops", "south"], rate=100)
world.groups, world.spells = [], [("south-blue", "ops-blue", 7, 5, 10000, 0)]
main(play, world)
