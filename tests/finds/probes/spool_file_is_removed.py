#!/usr/bin/python3 -B
# bug: capture-11, slow
"""While a probe is cut off, its spool files are removed. It captures for 20 s more, and is then restarted cleanly.

Only the batches in the removed files should be lost, and as `spool_lost`. --control removes nothing.
"""
import glob
import os
import signal
import time

from rig.veth_probes import CONTROL, main, network, reasons


def test(rig):
    rig.up(network())
    folder = next(p for p in rig.cluster["probes"] if p["name"] == "b1")["data_dir"]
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

    def start():
        return rig.spawn(command + ["--interface", "far", "--no-xdp"], "b1")

    uplink, rig.probes["b1"] = relay(), start()
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    sender = rig.blast("near-in", "far-in", 1, 1, 1000, 38, 1)
    time.sleep(5)
    os.killpg(uplink.pid, signal.SIGKILL)
    time.sleep(3)
    for file in [] if CONTROL else glob.glob(f"{folder}/spool/*"):
        os.remove(file)
    removed = int(time.time())
    time.sleep(20)
    rig.probes["b1"].terminate()
    assert rig.probes["b1"].wait(20) == 0
    relay(), start()
    sender.wait()
    rows = rig.rows(removed + 3, removed + 18)
    good = sum(row["delivered"] > 0 for row in rows)
    return (
        good < 14,
        f"of 15 seconds that were captured after the removal, {good} are measured; reasons {reasons(rows)}",
    )


main(test)
