#!/usr/bin/python3 -B
"""P28, P5, P275: what one reader has been told is final is final in every later answer.

Nothing fails. As each second turns final, a reader asks six collectors in turn for Blue's report on it, and once one
calls the total final, asks the others. --control asks one collector throughout."""

import itertools
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "chaos"))
from case import CONTROL, World, main  # noqa: E402


def play(case):
    names, wrong = case.collectors[:1] * 6 if CONTROL else case.collectors, []

    def is_final(name, second):
        report = case.get(name, "report", carrier="Blue", start=case.t0 + second, end=case.t0 + second + 1)
        return report["total"]["state"] == "final"

    for second in range(2, 26):
        case.until(second + 1)
        first = next(name for name in itertools.cycle(names) if is_final(name, second))
        wrong += [f"{first} then {name} for second {second}" for name in names if not is_final(name, second)]
    return not wrong, f"{len(wrong)} totals were provisional after they had been final: {wrong[:4]}"


world = World(sites=["ops", "south", "west", "east"], rate=100)
world.groups = []
main(play, world, collectors=6)
