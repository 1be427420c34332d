#!/usr/bin/env python3
"""Runs `sojourn bench` with the options given, and prints its main figures on one line, to compare many loads.

It adds how busy the machine and the collectors' busiest threads were, which tell a full machine from a full thread.
It exits 0 if every answer was right and none took over 10 s, 2 if some were late, and otherwise 1.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

PROMISED_SECONDS = 10
TICKS_PER_SECOND = 100
FIGURES = [
    (r".*, seed (\d+), \d+ s on", "seed {}"),
    (r"(\d+) records/s;.* up to (\S+) s late", "{}/s, fed {} s late"),
    (r"wrong answers: (.*)", "wrong {}"),
    (r"with healthy taps: (\d+) of (\d+) losses found; (\d+) of", "losses {}/{}, {} paths short"),
    (r"time to final: p50 (\S+) s, p99 (\S+) s, max (\S+) s", "p50 {}, p99 {}, max {} s"),
    (r"(collectors|etcd|probes): \S+ cores in all, (\S+) steady, largest process (\d+)", "{} {} cores, {} MiB"),
    (r"cores for emulation.*generators (\S+), relay (\S+), readers ([\d.]+)", "rig {}+{}+{}"),
    (r"CPU seconds to make a million records, .*: (\S+)", "made with {} cores a million"),
    (r"(\d+) players had (\d+) recorded records, kept (\d+)", "{0} players kept {2} of {1}"),
    (r"stored bytes per record, for one copy: (\S+)", "stored {} B"),
    (r"wire bytes per record: (\S+)", "wire {} B"),
]


@dataclass
class Sample:
    at: float
    machine: list[int]  # Ticks in each state, as in /proc/stat
    threads: dict[tuple[str, str], int]  # Ticks by a thread's job and ID


def take_sample(collectors: list[int]) -> Sample:
    threads = {}
    for pid in collectors:
        with suppress(OSError):  # The run may kill a collector.
            for task in Path(f"/proc/{pid}/task").iterdir():
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                job = "loop" if task.name == str(pid) else name.rstrip("0123456789-")
                threads[job, task.name] = sum(map(int, rest.split()[11:13]))
    return Sample(time.monotonic(), list(map(int, Path("/proc/stat").read_text().split()[1:9])), threads)


def describe_use(first: Sample, last: Sample) -> str:
    states = [after - before for before, after in zip(first.machine, last.machine)]
    cores = defaultdict(list)
    for thread, ticks in last.threads.items():
        cores[thread[0]].append((ticks - first.threads.get(thread, 0)) / TICKS_PER_SECOND / (last.at - first.at))
    busiest = sorted(cores, key=lambda job: -sum(cores[job]))[:4]
    jobs = ", ".join(f"{job} {sum(cores[job]):.1f} (one {max(cores[job]):.2f})" for job in busiest)
    return f"machine {1 - (states[3] + states[4]) / sum(states):.0%} busy; {jobs}"


def stall(collectors: list[int], seconds: float) -> None:
    for pid in collectors:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    for pid in collectors:
        os.kill(pid, signal.SIGCONT)


def watch(bench: subprocess.Popen[bytes], folder: Path, duration: float, stall_s: float) -> str:
    """Describes about the second half of the traffic. The cluster is published just before the traffic starts."""
    while not (folder / "cluster.json").exists():
        if bench.poll() is not None:
            return "did not start"
        time.sleep(0.1)
    time.sleep(2 + duration / 2)
    collectors = [collector["pid"] for collector in json.loads((folder / "cluster.json").read_text())["collectors"]]
    first = take_sample(collectors)
    if stall_s:
        stall(collectors, stall_s)
    time.sleep(max(0.0, duration / 2 - stall_s))
    return describe_use(first, take_sample(collectors))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--sojourn", default="build/bin/sojourn")
    parser.add_argument("--duration", type=float, default=30, help="seconds of traffic")
    parser.add_argument("--patience", type=float, default=300, help="seconds to wait for the result after the traffic")
    parser.add_argument("--stall", type=float, default=0, help="seconds to stop all collectors for, half way through")
    own, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as log:
        command = [own.sojourn, "bench", "--dir", folder, "--duration", str(own.duration), *options]
        with subprocess.Popen(command, stdout=log, stderr=log) as bench:
            try:
                use = watch(bench, Path(folder), own.duration, own.stall)
                with suppress(subprocess.TimeoutExpired):
                    bench.wait(own.patience)
            finally:
                bench.terminate()
        log.seek(0)
        report = log.read()
    found = [form.format(*hit.groups()) for pattern, form in FIGURES for hit in re.finditer(f"(?m)^{pattern}", report)]
    print(f"{' '.join(options)}: {'; '.join([*found, use])}")
    if bench.returncode != 0:
        failure = re.findall(r"(?m)^sojourn: .*", report) or report.splitlines()[-1:]
        for line in [*re.findall(r"(?m)^(?:WRONG|SHORT) .*", report)[:2], *failure]:
            print(f"  {line[:200]}")
        return 1
    longest = float(re.findall(r"(?m)^time to final: .* max (\S+) s", report)[0])
    return 0 if longest <= PROMISED_SECONDS else 2


if __name__ == "__main__":
    sys.exit(main())
