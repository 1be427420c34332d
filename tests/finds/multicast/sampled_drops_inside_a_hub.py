#!/usr/bin/python3 -B
# bug: mason-7
"""At 1 in 16, a hub with one hand-off on Green drops a group that it should send back out on Green. Some of that is
lost on Green's legs, which dropped nothing. --control: every packet is sampled."""

from rig.steady_lanes import CONTROL, main

from random_ways import outcome_of


def body():
    wrong = outcome_of(910354, None if CONTROL else "1-in-16").faults.get("false_loss")
    return wrong, f"false loss: {wrong}"


main(body)
