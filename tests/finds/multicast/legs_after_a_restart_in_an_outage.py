#!/usr/bin/python3 -B
# bug: sawyer-10
"""A receiver takes a group on a direct circuit, and a hub takes it on another for a second receiver. The direct circuit
fails, and one site's probes begin during that. The hub's copies are then in the first receiver's legs, unknown as
`identical_packets`. It is a network of `random_ways.py`. --control: the probes run throughout."""

from rig.group_through_a_hub import CONTROL, main

from random_ways import outcome_of


def body():
    faults = outcome_of(4200081, None if CONTROL else "restart").faults
    return faults, f"wrong rows: {faults}"


main(body)
