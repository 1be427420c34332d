#!/usr/bin/python3 -B
"""A receiver takes a group on a direct circuit, and a hub takes it on another for a second receiver. The direct circuit
fails, and one site's probes begin during that. The hub's copies are then in the first receiver's legs, unknown as
`identical_packets`. It is a network of `random_ways.py`. --control: the probes run throughout."""
import sys
from pathlib import Path

from timber import CONTROL, main

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "system"))
from random_ways import outcome_of  # noqa: E402


def body():
    faults = outcome_of(4200081, None if CONTROL else "restart").faults
    return faults, f"wrong rows: {faults}"


main(body)
