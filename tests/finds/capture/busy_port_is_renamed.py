#!/usr/bin/python3 -B
# bug: capture-14, slow
"""A busy port that is read by AF_PACKET is renamed, and another port takes its name. The probe never moves to that one.

--control leaves the old port idle.
"""
import time

from rig.veth_probes import CONTROL, main, network, reasons, sh


def test(rig):
    rig.up(network(16))
    for tap in ("near", "far", "new", "spare"):
        rig.tap(tap)
    for probe, tap in (("a1", "near"), ("b1", "far")):
        rig.probe(probe, "--interface", tap, "--no-xdp")
        rig.await_log(probe, "reporting to")
    sender = rig.blast("near-in", "new-in", 1, 1, 2000, 25, 1)
    if not CONTROL:
        rig.blast("spare-in", "far-in", 2, 2, 30000, 25, 1)
    time.sleep(4)
    sh("ip link set dev far name old && ip link set dev new name far")
    renamed = int(time.time())
    sender.wait()
    rows = rig.rows(renamed + 2, renamed + 17)
    good = sum(row["delivered"] > 0 for row in rows)
    return good < 14, f"of 15 seconds after the new port took the name, {good} are measured; reasons {reasons(rows)}"


main(test)
