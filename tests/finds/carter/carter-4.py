#!/usr/bin/python3 -B
"""P279, P129, docs/incidents.md: time whose rows are overdue is named in `unavailable`, and the command then fails.

north reaches ops through hub. north's edge probe is dead, which `wan` does not need. Then nothing can turn final, since
two etcd members are frozen, and Red fails from north to hub. A reader asks for the `wan` incidents from north to ops.
--control leaves the edge probe alone."""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "chaos"))
from case import CONTROL, World, main  # noqa: E402
from rig import SOJOURN  # noqa: E402


def play(case):
    words = ["--segment", "wan", "--site", "north", "--start", str(case.t0), "--end", str(case.t0 + 20)]
    command = [SOJOURN, "incidents", *words, "--kind", "outage", "--format", "jsonl", *case.relay()]
    case.until(3)
    if not CONTROL:
        case.kill("north-e")
    case.until(10)
    for name in ("e1", "e2"):
        case.pause(name)
    case.until(34)
    during = subprocess.run(command, capture_output=True, text=True)
    for name in ("e1", "e2"):
        case.resume(name)
    if not case.wait(lambda: subprocess.run(command, capture_output=True).stdout, 30):
        raise RuntimeError("the outage was never listed")
    return during.returncode != 0 or bool(during.stdout), (
        f"14 s after the period the command listed {len(during.stdout.splitlines())} outages, exited "
        f"{during.returncode} and warned {during.stderr!r}; later it listed the outage"
    )


world = World(sites=["ops", "hub", "north"], rate=100)
world.spells = [("north-red", "hub-red", 12, 5, 10000, 0)]
main(play, world)
