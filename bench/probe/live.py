#!/usr/bin/python3
"""CPU time of a real probe that captures 400,000 frames a second from a veth pair and reports to a real cluster.

Run from the repository's root, in a network namespace of its own: unshare --net bench/probe/live.py

The kernel copies each frame into the probe's ring on the sender's core. That cost is the difference between the
senders' CPU time with and without the probe.
"""

import json
import os
import re
import socket
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

SOJOURN = "build/bin/sojourn"
SENDER = "build/bin/send_bench"
METRICS = "127.0.0.1:9100"


def start(stack: ExitStack, *command: str) -> int:
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    stack.callback(process.terminate)
    return process.pid


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def send() -> dict[str, float]:
    sent: dict[str, float] = json.loads(subprocess.check_output([SENDER, "wire"]))
    return sent


def frames_seen() -> int:
    with urllib.request.urlopen(f"http://{METRICS}/metrics") as reply:
        counts = re.findall(r"^sojourn_probe_frames_total\S* (\S+)$", reply.read().decode(), re.MULTILINE)
    return int(float(counts[0]))


def main() -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit(__doc__)
    Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
    setup = "link add wire type veth peer name tap\nlink set lo up\nlink set wire up\nlink set tap up\n"
    subprocess.run(["ip", "-batch", "-"], input=setup, text=True, check=True)
    alone = send()

    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (folder / "network.toml").write_bytes(subprocess.check_output([SENDER]))
        start(stack, SOJOURN, "up", "--config", str(folder / "network.toml"), "--dir", str(folder))
        while not (folder / "cluster.json").exists():
            time.sleep(0.1)
        probes = json.loads((folder / "cluster.json").read_text())["probes"]
        command = next(probe["command"] for probe in probes if probe["name"] == "north-e1")
        pid = start(stack, *command, "--interface", "tap", "--metrics", METRICS)
        time.sleep(1)
        before = cpu_seconds(pid)
        watched = send()
        time.sleep(1)
        used, seen = cpu_seconds(pid) - before, frames_seen()

    seconds = watched["seconds"]
    print(f"{watched['frames'] / seconds:.0f} frames a second; the probe saw {seen} of {watched['frames']}")
    print(f"kernel: {(watched['cpu_seconds'] - alone['cpu_seconds']) / seconds:.1%} of a core")
    print(f"probe: {used / seconds:.1%} of a core")


if __name__ == "__main__":
    main()
