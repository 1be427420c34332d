#!/usr/bin/python3 -B
# bug: capture-4, slow
"""A probe's disk has 1 MiB of room, and its uplink is cut for 15 s at 20,000 samples a second.

What does not fit waits in memory, far under the 64 MiB. Once the uplink is back, the spool drains and the room is
free again, so the probe should go on. --control gives the disk 16 MiB. --long waits 11 minutes, to show what is
lost. With --reserve, something else fills a disk of 64 MiB, the probe goes on in its reserve, and the cut lasts 50
s at twice the rate. """
import os
import shutil
import signal
import sys
import time

from rig.veth_probes import CONTROL, main, network, reasons, sh

AFTER = 660 if "--long" in sys.argv else 70
RESERVE = "--reserve" in sys.argv
RATE, BEFORE, CUT = (40000, 20, 50) if RESERVE else (20000, 10, 15)


def test(rig):
    rig.up(network())
    folder = next(p for p in rig.cluster["probes"] if p["name"] == "b1")["data_dir"]
    os.makedirs(folder, exist_ok=True)
    sh(f"mount -t tmpfs -o size={64 if RESERVE else 16 if CONTROL else 1}m tmpfs {folder}")
    rig.mounts.append(folder)
    rig.tap("near"), rig.tap("far")
    rig.probe("a1", "--interface", "near", "--no-xdp")
    command = rig.command("b1")
    at = command.index("--collector") + 1
    name, address = command[at].split("=")
    command[at] = f"{name}=127.0.0.1:7441"

    def relay():
        return rig.spawn(
            ["socat", "TCP-LISTEN:7441,bind=127.0.0.1,fork,reuseaddr,nodelay", f"TCP:{address},nodelay"], "relay"
        )

    uplink = relay()
    rig.probes["b1"] = rig.spawn(command + ["--interface", "far", "--no-xdp"], "b1")
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    rig.blast("near-in", "far-in", 1, 1, RATE, BEFORE + CUT + AFTER + 5)
    time.sleep(BEFORE - 5)
    if RESERVE and not CONTROL:
        sh(f"cat /dev/zero > {folder}/other || true")
    time.sleep(5)
    os.killpg(uplink.pid, signal.SIGKILL)
    time.sleep(CUT)
    relay()
    time.sleep(AFTER)
    end = int(time.time()) - 10
    rows = rig.rows(rig.start + 1, end, patience=0, must=False)
    good = sum(row["state"] == "final" and row["delivered"] > 0.9 * row["sent"] for row in rows)
    seconds = end - rig.start - 1
    return good < seconds - 3, (
        f"{AFTER} s after the uplink returned, {good} of {seconds} seconds are final and measured, and "
        f"{sum('b1:spool_lost' in reasons([row]) for row in rows)} are spool_lost; "
        f"the probe's disk has {shutil.disk_usage(folder).free >> 10} KiB free"
    )


main(test)
