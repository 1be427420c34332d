#!/usr/bin/python3 -B
# bug: carter-8, slow
"""P28, P5, P275: what one reader has been told is final is final in every later answer.

Nothing fails. As each second turns final, a reader asks six collectors in turn for Blue's report on it, and once one
calls the total final, asks the others. --control asks one collector throughout."""

import itertools

from rig.fault_case import CONTROL, World, main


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
