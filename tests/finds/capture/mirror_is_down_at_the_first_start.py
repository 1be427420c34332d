#!/usr/bin/python3 -B
# bug: sieve-1, slow
"""A probe has two interfaces, each fed by an ERSPAN session. The session for arrivals is down when the probe first
starts, and that port hears only its LAN's VRRP. The network loses nothing. --control has no VRRP."""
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
    for tap in ("near", "arriving", "leaving"):
        rig.tap(tap)
    rig.probe("a1", "--interface", "near")
    rig.probe("b1", "--interface", "arriving", "--interface", "leaving")
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    rig.dark.add("arriving")
    flows = [
        Flow("out", plain("10.1.0.1", "10.2.0.1", 5000), 200, ["near"], [erspan(rig, "arriving", 1)]),
        Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 200, [erspan(rig, "leaving", 2)], ["near"]),
    ] + ([] if CONTROL else [Flow("vrrp", vrrp, 1, [rig.ports["arriving"].send], [])])
    start = rig.play(flows, 22, [(16, rig.dark.clear)])
    rows = rig.rows(start + 2, start + 18)
    got = total(rows)
    return got["lost"] > 0, f"the network lost nothing; final rows say {got}, {reasons(rows)}"


main(test)
