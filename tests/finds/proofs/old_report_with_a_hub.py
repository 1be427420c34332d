#!/usr/bin/python3 -B
# bug: sieve-4
"""The release ($RELEASE_0_7) makes a carrier's report and saves its evidence. $SOJOURN must still verify it.
A tunnel passes a hub. --control has no tunnel. --window has none either, but a maintenance window at the hub, and
verifies against the upgraded collector."""
import os
import sys
import time
from rig import replayed_cluster as sums
from rig.replayed_cluster import CONTROL, T0, Traffic, datagram, main, network, utc

WINDOW = "--window" in sys.argv
SITES = {
    "north": {"north-e": None, "north-red": "Red"},
    "hub": {"hub-red": "Red", "hub-blue": "Blue"},
    "ops": {"ops-blue": "Blue", "ops-e": None},
}


def sealed(number, ttl):
    """An ESP packet between addresses of no site."""
    packet = bytearray(datagram("198.51.100.1", "203.0.113.1", 7, number, ttl=ttl))
    packet[9], packet[24:28] = 50, number.to_bytes(4, "big")
    packet += number.to_bytes(8, "big") * 8
    packet[2:4] = len(packet).to_bytes(2, "big")
    return bytes(packet)


def test(rig):
    text = (
        network(SITES).replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n')
        + "[[sla]]\nmax_loss_percent = 1\n"
    )
    new, sums.SOJOURN = sums.SOJOURN, os.environ["RELEASE_0_7"]
    rig.start(
        text
        + WINDOW
        * f'[[maintenance]]\nstart = {utc(T0 + 60)}\nend = {utc(T0 + 120)}\nsite = "{"north" if CONTROL else "hub"}"\n'
    )
    traffic = Traffic()
    for tick in range(3000):
        through = ["north-e", "north-red", "hub-red", "hub-blue", "ops-blue", "ops-e"]
        for way, src, dst in ((through, 1, 3), (through[:3], 1, 2), (through[3:], 2, 3), (through[:2:-1], 3, 2)):
            for hop, probe in enumerate(way):
                plain = datagram(f"10.{src}.0.1", f"10.{dst}.0.1", 443, 100 * tick + 10 * src + dst, ttl=64 - hop)
                is_sealed = way is through and not (probe.endswith("-e") or CONTROL or WINDOW)
                traffic.see(probe, tick / 10 + 0.004 * hop, sealed(tick + 1, 64 - hop) if is_sealed else plain)
    rig.play(traffic, 0, 300)
    period = {"start": T0, "end": T0 + 300, "carrier": "Blue"}
    rig.final_report(**period)
    report, evidence = rig.folder / "report", rig.folder / "evidence"
    report.write_bytes(rig.raw("report", **period)[1])
    assert rig.cli("verify", report, "--save-evidence", evidence).returncode == 0
    sums.SOJOURN = new
    if WINDOW:
        collector = rig.collectors[0]
        os.kill(collector["pid"], 15)
        time.sleep(3)
        collector["command"][0] = new
        upgraded = rig.run(collector["name"])
        time.sleep(10)
        assert upgraded.poll() is None and not rig.final_report(**period)["unavailable"]
    done = rig.cli("verify", report, *([] if WINDOW else ["--evidence", evidence]), cluster=WINDOW)
    return done.returncode != 0, repr(done.stdout + done.stderr)


main(test)
