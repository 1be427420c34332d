#!/usr/bin/python3 -B
# bug: capture-1, slow
"""A tap sees each packet twice, and the probe holds one copy whole and only the head of the other.

The first probe has two interfaces, on which a mirror shows each packet once. One has an address, so the probe reads it
by AF_PACKET, and the other by XDP. The network loses nothing. --control leaves the address out.
With --tagged there is one interface, read by XDP, and one of the two copies has a VLAN tag. Its control has no tag.
"""
import random
import struct
import sys

from rig.veth_probes import CONTROL, Flow, frame, ip, main, network, plain, sh, total, udp

TAGGED = "--tagged" in sys.argv
SIZE = 200 if TAGGED else 500


def test(rig):
    rig.up(network())
    for tap in ("tap0", "tap1", "far"):
        rig.tap(tap)
    if TAGGED:
        tag = b"" if CONTROL else b"\x81\x00\x00\x0a"
        near = ["tap0", lambda data: rig.show(["tap0"], data[:12] + tag + data[12:])]
        rig.probe("a1", "--interface", "tap0")
    else:
        near = ["tap0", "tap1"]
        if not CONTROL:
            sh("ip addr add 192.0.2.1/30 dev tap1")
        rig.probe("a1", "--interface", "tap0", "--interface", "tap1")
    rig.probe("b1", "--interface", "far")
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")

    def esp(n):
        return frame(ip("10.1.0.1", "10.2.0.1", 50, struct.pack("!II", 4711, n) + random.randbytes(SIZE)))

    def bare(n):
        return frame(udp("10.1.0.2", "10.2.0.2", 4500, 4500, random.randbytes(SIZE), n, "none"))

    flows = [Flow("esp", esp, 100, near, ["far"]), Flow("udp", bare, 100, near, ["far"])]
    start = rig.play(flows + [Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 100, ["far"], near)], 14)
    got = total(rig.rows(start + 2, start + 10))
    truth = sum(flow.sent[second] for flow in flows for second in range(start + 2, start + 10))
    wrong = got["lost"] > 0 or got["sent"] > truth + 4 or got["delivered"] < 0.9 * truth
    return wrong, f"{truth} packets were sent and all arrived; final rows say {got}"


main(test)
