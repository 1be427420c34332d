#!/usr/bin/python3 -B
# bug: outlets-5
"""P223, docs/formats/ipfix.md: a flow collector counts a multicast flow once for each receiver. Needs nfcapd and
nfdump.

A source sends 1,000 packets to a group with three receivers, and `export` runs with its defaults.
--control: the group has one receiver. """

import signal
import subprocess
import time

from rig.replayed_cluster import CONTROL, T0, Traffic, datagram, main, network


def test(rig):
    receivers = ["a"] if CONTROL else ["a", "b", "c"]
    text = network({name: {f"{name}-h": "Blue"} for name in ["north", "a", "b", "c"]})
    rig.start(text + f'[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = {receivers}\n')
    traffic = Traffic()
    for number in range(1000):
        traffic.see("north-h", number / 50, datagram("10.1.0.1", "239.1.1.1", 7001, number))
        for name in receivers:
            traffic.see(f"{name}-h", number / 50 + 0.01, datagram("10.1.0.1", "239.1.1.1", 7001, number, ttl=60))
    rig.play(traffic, 0, 20)
    (rig.folder / "flows").mkdir()
    receiver = rig.spawn(["nfcapd", "-w", rig.folder / "flows", "-b", "127.0.0.1", "-p", "4739"])
    time.sleep(2)
    done = rig.cli("export", "--to", "udp://127.0.0.1:4739", "--start", T0, "--end", T0 + 20)
    assert done.returncode == 0, done.stderr
    time.sleep(2)
    receiver.send_signal(signal.SIGTERM)
    receiver.wait(20)
    shown = subprocess.check_output(
        ["nfdump", "-R", rig.folder / "flows", "-q", "-N", "-o", "fmt:%pkt", "dst ip 239.1.1.1"], text=True
    )
    counts = [int(word) for word in shown.split() if word.isdigit()]
    return (
        sum(counts) != 1000,
        f"the source sent 1000 packets to {len(receivers)} receivers; nfdump counts {sum(counts)}, in "
        f"{len(counts)} records",
    )


main(test)
