#!/usr/bin/env python3
"""Samples this machine ten times a second, from outside the processes under test, as JSON Lines."""

import argparse
import json
import os
import time
from pathlib import Path

PERIOD_S = 0.1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def stat_fields(folder: str) -> list[str]:
    """From the third on."""
    return Path(folder, "stat").read_text().rpartition(")")[2].split()


def cpu_s(fields: list[str]) -> float:
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_S


def usage(pid_file: Path) -> dict[str, float] | None:
    """None while the process is not running."""
    try:
        pid = int(pid_file.read_text())
        whole, main_thread = stat_fields(f"/proc/{pid}"), stat_fields(f"/proc/{pid}/task/{pid}")
    except (OSError, ValueError):
        return None
    return {"cpu_s": cpu_s(whole), "main_cpu_s": cpu_s(main_thread), "bytes": int(whole[21]) * PAGE_BYTES}


def read_cores() -> dict[str, int]:
    """Ticks of the cores that this process may use, whoever keeps them busy."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [list(map(int, fields[1:9])) for fields in lines if fields[0] in own]
    return {"all": sum(sum(core) for core in ticks), "idle": sum(core[3] + core[4] for core in ticks)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="count the bytes that it sends")
    parser.add_argument("--until", type=float, required=True, help="a Unix time")
    parser.add_argument("pid_files", nargs="*", type=Path)
    options = parser.parse_args()
    counters = Path("/sys/class/net", options.interface, "statistics")
    while (before := time.time()) < options.until:
        sent = int((counters / "tx_bytes").read_text())
        sample = {"cores": read_cores(), "before": before, "after": time.time(), "sent_bytes": sent}
        print(json.dumps(sample | {file.stem: usage(file) for file in options.pid_files}), flush=True)
        time.sleep(PERIOD_S)


if __name__ == "__main__":
    main()
