#!/usr/bin/env python3
"""Profiles the running collectors of `sojourn bench --dir DIR`, and prints their cores by thread, stage and file.

It needs perf, addr2line and the right to profile. A sample belongs to the innermost of the project's files, outside
`base`, that its code was inlined into. There are no call stacks, so shared code that is not inlined has its own stages.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

SAMPLES_PER_SECOND = 499
# The first that matches "PLACE FUNCTION" applies. A place is a file under src/, or a library.
STAGES = {
    "Fresh pages": r"\[kernel.* .*(fault|clear_page|alloc_hook|init_pages|folio|pte|page_from|memcg|zap_|mem_cgroup)",
    "Wake-ups": r"\[kernel.* .*(sched|futex|wake|task_switch|spin_unlock|poll|eventfd|hrtimer)|libc\.so.* .*pthread",
    "Kernel: sockets, files and the rest": r"\[kernel",
    "Allocator": r"libjemalloc",
    "TLS and hashes": r"libcrypto|libssl",
    "Compression": r"libzstd|liblz4|libz\.",
    "Clocks": r"clock/|match/.*(clock|timing)\S* ",
    "Joining": r"match/input/",
    "Twin and loss rules, other judging": r"match/",
    "Final ranges": r"store/final_ranges|.* .*FinalRanges",
    "Plans: which seconds to judge": r"cluster/judging/",
    "Reviews": r"cluster/notices/",
    "Input: copies, holdings, needs": r"cluster/input/|store/(inventory|segment|input)",
    "Commits and etcd": r"cluster/(commit|charter)/|etcd/",
    "API and reads": r"api/|cluster/query/|store/archive/query/",
    "Blocks, sheets and the archive": r"store/|results/",
    "Decoding batches": r"batch/",
    "Event loops and peers": r"io/|cluster/",
    "Range sets, for any caller": r"base/range_set",
    "Containers, codec and libc, for any caller": r"",
}
SAMPLE = re.compile(r"^\s*(.+?) +(\d+) +([0-9a-f]+) (.*) \((\S+)\)$", re.MULTILINE)


@dataclass(frozen=True)
class Sample:
    thread: str
    function: str
    library: str
    offset: int | None  # In the collector's own program.


def load_address(pid: int, program: Path) -> int:
    lines = Path(f"/proc/{pid}/maps").read_text().splitlines()
    return next(int(line.split("-")[0], 16) for line in lines if line.endswith(str(program)))


def record(pids: list[int], program: Path, seconds: float) -> Counter[Sample]:
    bases = {pid: load_address(pid, program) for pid in pids}
    with tempfile.TemporaryDirectory() as folder:
        command = ["perf", "record", "-q", "-o", "perf.data", "-B", "-e", "cpu-clock", f"-F{SAMPLES_PER_SECOND}"]
        subprocess.run([*command, "-p", ",".join(map(str, pids)), "sleep", str(seconds)], cwd=folder, check=True)
        script = ["perf", "script", "-i", "perf.data", "-F", "comm,pid,ip,sym,dso"]
        text = subprocess.check_output(script, cwd=folder, text=True)
    return Counter(
        Sample(thread, function, Path(file).name, int(address, 16) - bases[int(pid)] if file == str(program) else None)
        for thread, pid, address, function, file in SAMPLE.findall(text)
    )


def source_files(program: Path, offsets: set[int]) -> dict[int | None, str]:
    asked = "\n".join(map(hex, sorted(offsets)))
    text = subprocess.check_output(["addr2line", "--addresses", "--inlines", "-e", program], input=asked, text=True)
    files: dict[int | None, str] = {}
    for entry in re.split(r"^0x", text, flags=re.MULTILINE)[1:]:
        if own := re.findall(r"^(?!/usr/).*src/(\S+):", entry, re.MULTILINE):
            files[int(entry.split()[0], 16)] = next((file for file in own if not file.startswith("base/")), own[-1])
    return files


def print_table(title: str, cores: dict[str, float], most: int) -> None:
    total = sum(cores.values())
    print(f"\n| {title} | Cores | Share |\n|---|---|---|")
    for name, used in sorted(cores.items(), key=lambda row: -row[1])[:most]:
        print(f"| {name[:110]} | {used:.2f} | {used / total:.1%} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="the cluster's folder")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--rows", type=int, default=25, help="in each table")
    options = parser.parse_args()
    cluster = options.dir / "cluster.json"
    if not cluster.exists():
        sys.exit(f"no cluster is running in {options.dir}: there is no {cluster.name}")

    pids = [collector["pid"] for collector in json.loads(cluster.read_text())["collectors"]]
    program = Path(f"/proc/{pids[0]}/exe").resolve()
    samples = record(pids, program, options.seconds)
    files = source_files(program, {sample.offset for sample in samples if sample.offset is not None})
    tables: dict[str, dict[str, float]] = {}
    for sample, count in samples.items():
        place = files.get(sample.offset, sample.library)
        stage = next(name for name, pattern in STAGES.items() if re.match(pattern, f"{place} {sample.function}"))
        groups = {"Thread": sample.thread, "Stage": stage, "Thread and stage": f"{sample.thread}: {stage}"}
        for title, name in (groups | {"File": place, "Function": sample.function}).items():
            table = tables.setdefault(title, {})
            table[name] = table.get(name, 0) + count / SAMPLES_PER_SECOND / options.seconds
    print(f"{len(pids)} collectors took {samples.total() / SAMPLES_PER_SECOND / options.seconds:.2f} cores")
    for title, cores in tables.items():
        print_table(title, cores, options.rows)


if __name__ == "__main__":
    main()
