#!/usr/bin/env python3
"""Counts the work of each load in this folder, and compares it with recorded.json (docs/testing.md, "Counted work").

It exits 1 if a count has moved by more than a tenth. A fall counts too: unless it is recorded, it hides a later rise.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent
RECORDED = HERE / "recorded.json"
TOLERANCE = 0.1
CHANCE = 5  # Any change in timing can move a small count by this many.
Counts = dict[str, int]

# Callgrind gives these, so the product keeps no counters for them. Each names a function.
INSTRUCTIONS_IN = {
    "collector instructions": "sojourn::work::as_collector",
    "probe instructions": "sojourn::work::as_probe",
}
CALLS_OF = {
    "lanes visited": "sojourn::cluster::LanePlan::review",
    "parts loaded": "sojourn::store::SegmentStore::load",
    "lane-seconds tried": "sojourn::match::Matcher::judge",
}
# A function, how often it is called, and the instructions in those calls. Its lambdas, with their braces, are left out.
CALL = re.compile(r"^cfn=([\w:]+)\([^{\n]*\ncalls=(\d+) .*\n\S+ (\d+)", re.MULTILINE)


def count(program: Path, load: Path, folder: Path) -> Counts:
    profile = folder / f"{load.stem}.callgrind"
    command = ["valgrind", "--quiet", "--tool=callgrind", f"--callgrind-out-file={profile}", "--compress-strings=no"]
    command += [f"--toggle-collect={function}(*" for function in INSTRUCTIONS_IN.values()]
    counts: Counts = json.loads(subprocess.check_output([*command, program, load]))
    calls = CALL.findall(profile.read_text().replace("(anonymous namespace)::", ""))
    for name, function in INSTRUCTIONS_IN.items():
        counts[name] = sum(int(instructions) for called, _, instructions in calls if called == function)
    for name, function in CALLS_OF.items():
        counts[name] = sum(int(times) for called, times, _ in calls if called == function)
    for name, function in (INSTRUCTIONS_IN | CALLS_OF).items():
        if counts[name] == 0:
            sys.exit(f"{function} was never called: name the function that now stands for {name} in {__file__}")
    return counts


def compare(load: str, recorded: Counts, counts: Counts) -> bool:
    """Prints a table, and returns whether every count is near its record."""
    print(f"{load:24}{'recorded':>16}{'now':>16}{'change':>9}{'a record':>14}")
    all_near = True
    for name in sorted(recorded | counts):
        before, now = recorded.get(name, 0), counts.get(name, 0)
        change = (now - before) / max(before, 1)
        is_near = abs(change) <= TOLERANCE or abs(now - before) <= CHANCE
        all_near &= is_near
        mark = "" if is_near else "  <-- moved"
        print(f"  {name:22}{before:16,}{now:16,}{change:+9.1%}{now / counts['records']:14,.3f}{mark}")
    return all_near


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/bin/count_work"))
    parser.add_argument("--renew", action="store_true", help="record today's counts")
    parser.add_argument("--profiles", type=Path, help="keep the profiles in this folder, for callgrind_annotate")
    options = parser.parse_args()
    if not options.program.exists():
        sys.exit(f"there is no {options.program}: build it with `ninja -C build count_work`")

    loads = sorted(HERE.glob("*.toml"))
    with tempfile.TemporaryDirectory() as temporary, ThreadPoolExecutor() as pool:
        folder = options.profiles or Path(temporary)
        folder.mkdir(parents=True, exist_ok=True)
        counted = dict(pool.map(lambda load: (load.stem, count(options.program, load, folder)), loads))
    recorded = json.loads(RECORDED.read_text())
    moved = [load for load, counts in counted.items() if not compare(load, recorded.get(load, {}), counts)]
    if options.renew:
        RECORDED.write_text(json.dumps(counted, indent=2, sort_keys=True) + "\n")
    elif moved:
        sys.exit(
            "Counted work has moved. If that is meant, run `bench/counts/check.py --renew`, and commit the reason."
        )


if __name__ == "__main__":
    main()
