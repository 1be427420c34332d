#!/usr/bin/python3 -B
# bug: capture-9, slow
"""A tap has two healthy interfaces: ERSPAN brings 1,000 packets a second on one, and a plain mirror port 100 on the
other.

The network loses 2% of the packets that come to it. --control puts the same frames on a single interface. """
import itertools
import struct

from rig.veth_probes import CONTROL, Flow, frame, ip, main, network, plain, reasons, total


def test(rig):
    rig.up(network())
    for tap in ("near", "remote", "plain"):
        rig.tap(tap)
    port = "remote" if CONTROL else "plain"
    rig.probe("a1", "--interface", "near")
    rig.probe("b1", "--interface", "remote", *([] if CONTROL else ["--interface", "plain"]))
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    numbers = itertools.count()

    def erspan(data):
        header = struct.pack("!HHIHHI", 0x1000, 0x88BE, next(numbers), 0x1000, 1, 0)
        rig.show(["remote"], frame(ip("10.2.9.1", "10.2.9.2", 47, header + data)))

    flows = [
        Flow("main", plain("10.1.0.1", "10.2.0.1", 5000), 500, ["near"], [erspan], lose=lambda _, n: n % 50 == 0),
        Flow("side", plain("10.1.0.2", "10.2.0.2", 5000), 50, ["near"], [port], lose=lambda _, n: n % 50 == 0),
        Flow("main back", plain("10.2.0.1", "10.1.0.1", 5000), 500, [erspan], ["near"]),
        Flow("side back", plain("10.2.0.2", "10.1.0.2", 5000), 50, [port], ["near"]),
    ]
    start = rig.play(flows, 55)
    rows = rig.rows(start + 35, start + 50)
    got, truth = total(rows), sum(flow.lost[s] for flow in flows for s in range(start + 35, start + 50))
    return (
        abs(got["lost"] - truth) > truth / 3,
        f"the network lost {truth} packets; final rows say {got}, {reasons(rows)}",
    )


main(test)
