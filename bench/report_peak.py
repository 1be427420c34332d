#!/usr/bin/python3
"""Runs `sojourn bench` with the given arguments, and finds its reports' busiest 100 ms by the kernel's own stamps.

The bench's relay knows only when it read the bytes, so its peak "as read" also grows whenever its thread is held up.
Run this as root, from the repository's root. It uses a network namespace of its own.
"""

import ctypes
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from report_rate import CLONE_NEWNET, SOJOURN, busiest_window, frames_in, shell, spawn

HEADER_BYTES = 66
SEGMENT_BYTES = 1448


def ports_by_site(bench: int) -> dict[str, set[str]]:
    """The relay's, which the bench's probes dial."""
    sites: dict[str, set[str]] = {}
    for line in shell(f"ps -ww -o args= --ppid {bench} || true").splitlines():
        if probe := re.search(r" probe --name (\S+)-", line):
            sites.setdefault(probe[1], set()).update(re.findall(r"--collector \S+:(\d+)", line))
    return sites


def on_the_wire(length: int) -> int:
    """Loopback carries several segments as one frame."""
    return length + max(length - HEADER_BYTES - 1, 0) // SEGMENT_BYTES * HEADER_BYTES


def measure(stack: ExitStack, folder: Path) -> None:
    bench = spawn(stack, [SOJOURN, "bench", *sys.argv[1:]])
    sites: dict[str, set[str]] = {}
    while (found := ports_by_site(bench.pid)) != sites or not sites:
        if bench.poll() is not None:
            sys.exit("the bench started no probes")
        sites = found
        time.sleep(0.3)
    wanted = " or ".join(set.union(*sites.values()))
    capture = ["tcpdump", "-Z", "root", "-ilo", "-s64", "-B262144", "-w", folder / "all"]
    capturing = spawn(stack, [*capture, f"ip and tcp dst port ({wanted})"])
    bench.wait()
    capturing.terminate()
    capturing.wait()
    peaks = {}
    for site, ports in sites.items():
        part = ["tcpdump", "-Z", "root", "-r", f"{folder}/all", "-w", f"{folder}/site"]
        subprocess.run([*part, f"dst port ({' or '.join(ports)})"], check=True, stderr=subprocess.DEVNULL)
        frames = sorted(frames_in(folder / "site"))
        peaks[site] = busiest_window([(stamp, on_the_wire(length)) for stamp, length in frames])
    busiest = max(peaks, key=peaks.__getitem__)
    print(f"busiest 100 ms by the kernel's stamps: {peaks[busiest] * 80 / 1e6:.2f} Mb/s, from {busiest}")


if __name__ == "__main__":
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("cannot make a network namespace: run as root")
    shell("ip link set lo up")
    with tempfile.TemporaryDirectory() as temporary, ExitStack() as resources:
        measure(resources, Path(temporary))
