#!/usr/bin/python3 -B
# bug: capture-3, slow
"""One fibre of a two-fibre tap keeps its link and goes dark for 0.27 s, and then for 0.5, 0.9 and 1.7 s.

Each fibre has 500 frames a second, and the network loses nothing. --control has only the last spell.
With --even, five spells of 0.6 s come 2 s apart.
"""
import sys

from rig.veth_probes import CONTROL, Flow, main, network, plain, reasons, total

SPELLS = [(5 + 2 * n, 0.6) for n in range(5)] if "--even" in sys.argv else [(5, 0.27), (9, 0.5), (13, 0.9), (17, 1.7)]


def test(rig):
    rig.up(network())
    for tap in ("near", "arriving", "leaving"):
        rig.tap(tap)
    rig.probe("a1", "--interface", "near")
    rig.probe("b1", "--interface", "arriving", "--interface", "leaving")
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    events = []
    for at, length in SPELLS[-1:] if CONTROL else SPELLS:
        events += [(at, lambda: rig.dark.add("arriving")), (at + length, rig.dark.clear)]
    flows = [
        Flow("out", plain("10.1.0.1", "10.2.0.1", 5000), 500, ["near"], ["arriving"]),
        Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 500, ["leaving"], ["near"]),
    ]
    start = rig.play(flows, 24, events)
    rows = rig.rows(start + 2, start + 20)
    got = total(rows)
    return (
        got["lost"] > 0 or got["delivered"] < 6000,
        f"the network lost nothing; final rows say {got}, {reasons(rows)}",
    )


main(test)
