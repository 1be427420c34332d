#!/usr/bin/python3 -B
# bug: capture-10, slow
"""A tap has two interfaces: TZSP brings what arrives on one, and a plain port has what leaves. The TZSP feed stops
for 20 s.

The feed's interface is on a LAN, and goes on hearing its router's VRRP once a second. The network loses nothing.
--control gives the probe only the feed's interface. """
from rig.veth_probes import CONTROL, Flow, frame, ip, main, network, plain, reasons, total, udp


def test(rig):
    rig.up(network())
    for tap in ("near", "remote", "plain"):
        rig.tap(tap)
    rig.probe("a1", "--interface", "near")
    rig.probe("b1", "--interface", "remote", *([] if CONTROL else ["--interface", "plain"]))
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")

    def tzsp(data):
        return rig.show(["remote"], frame(udp("10.2.9.1", "10.2.9.2", 40000, 37008, b"\1\0\0\1\1" + data)))

    def vrrp(n):
        return (
            bytes.fromhex("01005e000012")
            + frame(ip("10.2.9.254", "224.0.0.18", 112, b"\x21\1\x64\1" + bytes(16), n, 255))[6:]
        )

    flows = [
        Flow("out", plain("10.1.0.1", "10.2.0.1", 5000), 300, ["near"], [tzsp]),
        Flow("VRRP", vrrp, 1, [rig.ports["remote"].send], []),
    ]
    if not CONTROL:
        flows.append(Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 300, ["plain"], ["near"]))
    start = rig.play(flows, 31, [(5, lambda: rig.dark.add("remote")), (25, rig.dark.clear)])
    rows = rig.rows(start + 2, start + 27)
    got = total(rows)
    return (
        got["lost"] > 0 or got["delivered"] < 1000,
        f"the network lost nothing; final rows say {got}, {reasons(rows)}",
    )


main(test)
