#!/usr/bin/python3 -B
# bug: sieve-2, slow
"""A probe has a busy plain port, a quieter ERSPAN port, and a standby's plain port that has only hellos. After a
restart it never vouches again. The network loses 5%. --control has no restart."""
import itertools
import struct
from rig.veth_probes import CONTROL, Flow, frame, ip, main, network, plain, reasons, total


def erspan(rig, tap, session):
    count = itertools.count(1)

    def show(data):
        body = struct.pack("!HHIHHI", 0x1000, 0x88BE, next(count), 0x1000, session, 0) + data
        rig.show([tap], frame(ip(f"192.0.2.{session}", f"192.0.2.{100 + session}", 47, body)))

    return show


def vrrp(n):
    return (
        bytes.fromhex("01005e00001200005e000101") + frame(ip("192.0.2.254", "224.0.0.18", 112, bytes(20), n, 255))[12:]
    )


def test(rig):
    rig.up(network())
    for tap in ("near", "main", "remote", "standby"):
        rig.tap(tap)
    ports = ["--interface", "main", "--interface", "remote", "--interface", "standby"]
    rig.probe("a1", "--interface", "near")
    rig.probe("b1", *ports)
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    remote = erspan(rig, "remote", 1)
    flows = [
        Flow("out", plain("10.1.0.1", "10.2.0.1", 5000), 300, ["near"], ["main"], lose=lambda t, n: n % 20 == 0),
        Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 300, ["main"], ["near"]),
        Flow("out2", plain("10.1.0.2", "10.2.0.2", 5001), 50, ["near"], [remote]),
        Flow("back2", plain("10.2.0.2", "10.1.0.2", 5001), 50, [remote], ["near"]),
        Flow("bfd", plain("169.254.0.1", "169.254.0.2", 3784), 20, ["standby"], []),
    ]

    def again():
        rig.probes["b1"].wait(5)
        rig.probe("b1", *ports)

    start = rig.play(flows, 36, [] if CONTROL else [(7, rig.probes["b1"].terminate), (10, again)])
    rows = rig.rows(start + 20, start + 32)
    got, truth = total(rows), sum(flows[0].lost[s] for s in range(start + 20, start + 32))
    return got["lost"] < 0.9 * truth, f"the network lost {truth}; final rows say {got}, {reasons(rows)}"


main(test)
