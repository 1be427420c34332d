#!/usr/bin/env python3
"""Checks that two builds judge a set of loads alike, and times them (docs/equal-rows.md).

It exits 1 if any load's input, rows or notices differ, if a segment settles later, or if a build fails on a load.
"""

import argparse
import json
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import NamedTuple

HERE = Path(__file__).parent
CASES = HERE.parents[1] / "scenarios/cases"
SLOT_MS = 250
# Each load is the options of digest_judging.
LARGE_LOADS = {
    "reference": "--scenario reference --sites 10 --fraction 0.25 --duration 10",
    "backbone": "--scenario backbone --sites 40 --fraction 0.01 --duration 10",
    "nat-lane": f"--scenario {shlex.quote(str(HERE / 'nat-lane.toml'))}",
}


class Segment(NamedTuple):
    second: int
    src: str
    dst: str
    kind: str

    def __str__(self) -> str:
        return f"second {self.second}, {self.src} to {self.dst}, {self.kind}"


class Settled(NamedTuple):
    slot: int
    rows: str
    counts: list[int]


@dataclass
class Digest:
    input: str
    segments: dict[Segment, Settled]
    notices: set[tuple[int, str]]
    records: int
    judging_ns: int
    encoding_ns: int

    @staticmethod
    def parse(text: str) -> "Digest":
        fields = json.loads(text)
        fields["segments"] = {
            Segment(one["second"], one["src"], one["dst"], one["segment"]): Settled(
                one["slot"], one["rows"], one["counts"]
            )
            for one in fields["segments"]
        }
        fields["notices"] = {(second, notice) for second, notice in fields["notices"]}
        return Digest(**fields)


def digest_of(build: Path, name: str, load: str, save_in: Path | None) -> Digest:
    """`build` is a program, or a folder of the digests that one made."""
    if build.is_dir():
        text = (build / f"{name}.json").read_text()
    else:
        done = subprocess.run([build.absolute(), *shlex.split(load)], capture_output=True, text=True)
        if done.returncode != 0:
            raise ChildProcessError(f"{build} exited with {done.returncode}: {done.stderr.strip()}")
        text = done.stdout
    if save_in:
        (save_in / f"{name}.json").write_text(text)
    return Digest.parse(text)


def rows_in(digest: Digest, segment: Segment) -> str:
    if segment not in digest.segments:
        return "not judged"
    return "{} delivered, {} lost, {} unknown".format(*digest.segments[segment].counts)


def differences(before: Digest, after: Digest) -> list[str]:
    found = []
    if before.input != after.input:
        found.append("the input differs, so the load, the emulator or the probe has changed")
    both = before.segments.keys() & after.segments.keys()
    changed = before.segments.keys() ^ after.segments.keys()
    changed |= {one for one in both if before.segments[one].rows != after.segments[one].rows}
    if changed:
        first = min(changed)
        found.append(
            f"segments with other rows: {len(changed)}, first in {first}: "
            f"{rows_in(before, first)}, and now {rows_in(after, first)}"
        )
    if later := [one for one in both if after.segments[one].slot > before.segments[one].slot]:
        first = min(later)
        slots = after.segments[first].slot - before.segments[first].slot
        found.append(f"segments that settle later: {len(later)}, first in {first}: by {slots * SLOT_MS} ms")
    if notices := before.notices ^ after.notices:
        second, notice = min(notices)
        fate = "new" if (second, notice) in after.notices else "gone"
        found.append(f"notices that differ: {len(notices)}, first in second {second}: {notice} ({fate})")
    return found


def cost(runs: list[Digest]) -> str:
    records = max(runs[0].records, 1)
    judging = sorted(run.judging_ns / records for run in runs)
    spread = f" ({judging[0]:.0f} to {judging[-1]:.0f})" if len(runs) > 1 else ""
    return f"{median(judging):.0f}{spread} + {median(run.encoding_ns for run in runs) / records:.0f}"


def compare(name: str, load: str, options: argparse.Namespace) -> tuple[str, list[str]]:
    """Gives the load's line of the table, and what differs."""
    before, after = [], []
    try:
        for _ in range(options.repeats):
            before.append(digest_of(options.before, name, load, None))
            after.append(digest_of(options.after, name, load, options.save))
    except OSError as error:
        return name, [str(error)]
    found = [text for old, new in zip(before, after) for text in differences(old, new)]
    line = f"{name:32}{after[0].records:10}{len(after[0].segments):10}{cost(before):>30}{cost(after):>30}"
    return line, list(dict.fromkeys(found))


def choose_loads(options: argparse.Namespace) -> dict[str, str]:
    loads = dict(LARGE_LOADS)
    for case in sorted(CASES.glob("*.toml")):
        for one_in in (1, 16):
            loads[f"{case.stem}-1-in-{one_in}"] = f"--scenario {case.stem} --one-in {one_in}"
    for file in options.files:
        name = f"{file.absolute().parent.name}-{file.stem}"  # Every kind of mix numbers its files.
        if name in loads:
            sys.exit(f"two loads are named {name}: rename {file}")
        loads[name] = f"--scenario {shlex.quote(str(file))}"
    if options.only:
        loads = {name: load for name, load in loads.items() if any(map(Path(name).match, options.only))}
    if not loads:
        sys.exit("no load has such a name")
    return loads


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("before", type=Path, help="a build's digest_judging, or a folder that --save filled")
    parser.add_argument("after", type=Path, help="the same, for the build to check")
    parser.add_argument("files", type=Path, nargs="*", help="more scenario files, such as mixes")
    parser.add_argument("--only", action="append", help="a pattern of the loads' names (repeat for more)")
    parser.add_argument("--save", type=Path, help="keep the digests of `after` in this folder")
    parser.add_argument("--repeats", type=int, choices=range(1, 10), default=1, help="runs of each build, in turn")
    parser.add_argument("--jobs", type=int, default=1, help="loads at once")
    options = parser.parse_args()
    loads = choose_loads(options)
    if options.save:
        options.save.mkdir(parents=True, exist_ok=True)

    print(f"{'ns a record: judging + blocks':32}{'records':>10}{'segments':>10}{'before':>30}{'after':>30}")
    failed = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        for line, found in pool.map(lambda name: compare(name, loads[name], options), loads):
            print(line, *found, sep="\n    ", flush=True)
            failed += bool(found)
    if failed:
        sys.exit(f"{failed} of {len(loads)} loads are not shown to be alike")
    print(f"All {len(loads)} loads give equal rows and notices, and none settles later.")


if __name__ == "__main__":
    main()
