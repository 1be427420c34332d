#!/usr/bin/python3 -B
# bug: capture-13, slow
"""A probe starts with the mirror session for arrivals switched off. One frame reaches that port all the same, after
5 s.

The port then vouches for the next 30 s, with no further frame. The network loses nothing. --control has no such
frame. """
from rig.veth_probes import CONTROL, Flow, main, network, plain, reasons, total


def test(rig):
    rig.up(network())
    for tap in ("near", "arriving", "leaving"):
        rig.tap(tap)
    rig.probe("a1", "--interface", "near")
    rig.probe("b1", "--interface", "arriving", "--interface", "leaving")
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    rig.dark.add("arriving")
    flows = [
        Flow("out", plain("10.1.0.1", "10.2.0.1", 5000), 300, ["near"], ["arriving"]),
        Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 300, ["leaving"], ["near"]),
    ]

    def flooded():
        return rig.ports["arriving"].send(plain("10.2.0.7", "10.2.0.8", 514)(1))

    start = rig.play(flows, 46, [(38, rig.dark.clear)] + ([] if CONTROL else [(5, flooded)]))
    rows = rig.rows(start + 10, start + 42)  # A slow tap may vouch for 4 s.
    got = total(rows)
    return got["lost"] > 0 or got["delivered"] < 600, f"the network lost nothing; final rows say {got}, {reasons(rows)}"


main(test)
