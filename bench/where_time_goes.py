#!/usr/bin/env python3
"""Runs `sojourn bench` with the options given, and says where a second's time to final goes.

For the middle of the run it prints when half, 90%, 99% and all of the probes' seconds were saved and of the rows were
final, what the last rows had in common, and how the collectors' threads spent their time. It reads the status and the
stream as one more client, so the times include that read, and those of saving up to one period of its polls.
"""

import argparse
import json
import subprocess
import tempfile
import time
import urllib.parse
import urllib.request
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

POLL_SECONDS = 0.1
WARMING_SECONDS = 10
SHARES = (0.5, 0.9, 0.99, 1.0)


@dataclass
class FinalRow:
    took: float
    segment: str
    lacks_packets: bool
    sent: int


def get(url: str, **parameters: object) -> Any:
    with urllib.request.urlopen(f"{url}?{urllib.parse.urlencode(parameters)}", timeout=60) as answer:
        return json.load(answer)


def saving_times(api: str, seconds: range) -> list[float]:
    """From each second's end until the status shows that a probe has reported all of it."""
    took: dict[tuple[str, int], float] = {}
    while time.time() < seconds.stop + 3:
        probes = get(f"{api}/api/v1/status")["probes"]
        now = time.time()
        for probe in probes:
            for second in range(seconds.start, min(seconds.stop, int(probe["reported_through"] or 0))):
                took.setdefault((probe["name"], second), now - second - 1)
        time.sleep(POLL_SECONDS)
    return list(took.values())


def final_rows(api: str, seconds: range, patience: float) -> list[FinalRow]:
    """Of two segments, since reading all of them would make this reader the slow part."""

    def follow(segment: str) -> list[FinalRow]:
        rows: list[FinalRow] = []
        asked: dict[str, object] = {"segment": segment, "start": seconds.start, "end": seconds.stop, "wait": 1}
        while time.time() < seconds.stop + patience:
            page = get(f"{api}/api/v1/stream", **asked)
            now = time.time()
            for row in page["rows"]:
                rows.append(FinalRow(now - row["time"] - 1, segment, row["sent"] > row["delivered"], row["sent"]))
            if page["next"] is None:
                break
            asked["cursor"] = page["next"]
        return rows

    with ThreadPoolExecutor() as pool:
        return [row for rows in pool.map(follow, ["egress", "wan"]) for row in rows]


def thread_times(collectors: list[int], seconds: range) -> dict[str, Counter[str]]:
    """In threads' worth of time, by job: running in the program or the kernel, ready to run, and waiting for a disk."""

    def sample() -> dict[Path, tuple[str, str, Counter[str]]]:
        threads = {}
        for task in (task for pid in collectors for task in Path(f"/proc/{pid}/task").iterdir()):
            with suppress(OSError):  # A thread may end.
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                job = "loop" if int(task.name) in collectors else name.rstrip("0123456789-")
                fields = rest.split()
                ready_ns = int((task / "schedstat").read_text().split()[1])
                ticks = {"user": int(fields[11]), "kernel": int(fields[12]), "ready": ready_ns // 10_000_000}
                threads[task] = job, fields[0], Counter(ticks)
        return threads

    time.sleep(max(0, seconds.start - time.time()))
    first = last = sample()
    on_disk: Counter[str] = Counter()
    looks = 0
    while time.time() < seconds.stop:
        time.sleep(POLL_SECONDS / 3)
        last = sample()
        on_disk.update(job for job, state, _ in last.values() if state == "D")
        looks += 1
    jobs: dict[str, Counter[str]] = defaultdict(Counter)
    for task, (job, _, ticks) in last.items():
        jobs[job] += ticks - first[task][2] if task in first else ticks
        jobs[job]["threads"] += 100 * len(seconds)
    for job, times in jobs.items():
        times["disk"] = 100 * len(seconds) * on_disk[job] // looks
    return jobs


def quantiles(times: list[float]) -> str:
    ranked = sorted(times)
    return " ".join(f"{ranked[int(share * (len(ranked) - 1))]:.2f}" for share in SHARES) if ranked else "none"


def describe_tail(rows: list[FinalRow]) -> str:
    tail = sorted(rows, key=lambda row: row.took)[-max(1, len(rows) // 10) :]

    def traits(some: list[FinalRow]) -> str:
        lacking, sent = sum(row.lacks_packets for row in some), sum(row.sent for row in some)
        return f"{lacking / len(some):.0%} lack packets, {sent / len(some):.0f} samples a row"

    return f"last tenth: {traits(tail)}; all: {traits(rows)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--sojourn", default="build/bin/sojourn")
    parser.add_argument("--duration", type=int, default=30, help="seconds of traffic")
    parser.add_argument("--patience", type=float, default=10, help="seconds to wait for the last rows")
    own, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        command = [own.sojourn, "bench", "--dir", folder, "--duration", str(own.duration), *options]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as bench:
            try:
                while not (cluster := Path(folder, "cluster.json")).exists():
                    if bench.poll() is not None:
                        raise SystemExit("`sojourn bench` did not start; run it alone with these options to see why")
                    time.sleep(POLL_SECONDS)
                collectors = json.loads(cluster.read_text())["collectors"]
                seconds = range(int(time.time()) + WARMING_SECONDS, int(time.time()) + own.duration - 3)
                with ThreadPoolExecutor() as pool:
                    saved = pool.submit(saving_times, collectors[0]["api"], seconds)
                    final = pool.submit(final_rows, collectors[1]["api"], seconds, own.patience)
                    jobs = thread_times([collector["pid"] for collector in collectors], seconds)
            finally:
                bench.terminate()
    print(f"seconds until half, 90%, 99% and all; saved: {quantiles(saved.result())}")
    for segment in "egress", "wan":
        print(f"{segment} final: {quantiles([row.took for row in final.result() if row.segment == segment])}")
    print(describe_tail([row for row in final.result() if row.segment == "wan"]))
    kinds = ["threads", "user", "kernel", "ready", "disk"]
    print(*kinds)
    for job, times in sorted(jobs.items(), key=lambda one: -one[1]["user"] - one[1]["kernel"])[:6]:
        print(job, *(f"{times[kind] / 100 / len(seconds):.2f}" for kind in kinds))


if __name__ == "__main__":
    main()
