#!/usr/bin/python3 -B
"""P218, P2, docs/routes.md#several-carriers: a hub's own rows count only the hand-off that brings a group.

north's group comes to hub by Red, and goes on by Blue. The links have 30 Mb/s, the rate is `auto`, and nothing fails.
--control has links of 10 Gb/s."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "chaos"))
from case import CONTROL, World, main  # noqa: E402
from traffic import miscounted  # noqa: E402


def play(case):
    high = [one for one in miscounted(case, 35) if one[2] > one[3]]
    return not high, f"{len(high)} final rows count too many packets, as (path, second, told, true): {high[:3]}"


main(play, World(rate=150, flows=5, one_in="auto", link_mbps=10000 if CONTROL else 30, tangle=1))
