#!/usr/bin/python3 -B
"""At 1 in 16, a hub with one hand-off on Green drops a group that it should send back out on Green. Some of that is
lost on Green's legs, which dropped nothing. --control: every packet is sampled."""
import sys
from pathlib import Path

from lanes import CONTROL, main

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "system"))
from random_ways import outcome_of  # noqa: E402


def body():
    wrong = outcome_of(910354, None if CONTROL else "1-in-16").faults.get("false_loss")
    return wrong, f"false loss: {wrong}"


main(body)
