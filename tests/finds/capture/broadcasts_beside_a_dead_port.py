#!/usr/bin/python3 -B
# bug: capture-6, slow
"""A tap has two mirror ports, one for each direction. The session for arrivals is switched off for 30 s.

That port still gets one ARP broadcast every 2 s, which by the manual does not vouch for it. The other port has the
LAN's broadcasts, five a second. The network loses nothing. --control leaves out the other port's broadcasts. """
from rig.veth_probes import CONTROL, ETHERNET, Flow, main, network, plain, reasons, total


def arp(n):
    own = ETHERNET[6:]
    return (
        b"\xff" * 6
        + own
        + bytes.fromhex("08060001080006040001")
        + own
        + bytes([10, 2, 0, 9])
        + bytes(6)
        + bytes([10, 2, 0, 254])
    ).ljust(60, b"\0")


def test(rig):
    rig.up(network())
    for tap in ("near", "arriving", "leaving"):
        rig.tap(tap)
    rig.probe("a1", "--interface", "near")
    rig.probe("b1", "--interface", "arriving", "--interface", "leaving")
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    flows = [
        Flow("out", plain("10.1.0.1", "10.2.0.1", 5000), 300, ["near"], ["arriving"]),
        Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 300, ["leaving"], ["near"]),
        Flow("the switch's ARP", arp, 0.5, [rig.ports["arriving"].send], []),
    ]
    if not CONTROL:
        flows.append(Flow("the LAN's ARP", arp, 5, ["leaving"], []))
    start = rig.play(flows, 41, [(5, lambda: rig.dark.add("arriving")), (35, rig.dark.clear)])
    rows = rig.rows(start + 2, start + 37)
    got = total(rows)
    return (
        got["lost"] > 0 or got["delivered"] < 1000,
        f"the network lost nothing; final rows say {got}, {reasons(rows)}",
    )


main(test)
