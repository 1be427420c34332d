#!/usr/bin/env python3
"""Runs clang-tidy on all C++ code: tidy.py BUILD_FOLDER [PART_OF_A_PATH]

Most of its time goes into headers, so it checks whole units (cmake/units.cmake). A few checks look only at the file
that is named, and run on each of a unit's files too. That also shows that each file includes what it needs.

A run that passed is not repeated until its command, .clang-tidy or one of the project's files that it reads changes.
"""

import hashlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CONFIG = ROOT / ".clang-tidy"
HIDDEN_BY_UNITS = "--checks=-*,misc-unused-using-decls,misc-unused-alias-decls"
BYTES_A_JOB = 2 << 30


@cache
def included_by(file: Path, folders: tuple[Path, ...]) -> list[Path]:
    names = re.findall(r'^#include "(.+?)"', file.read_text(), re.MULTILINE)
    return [path for name in names for folder in (file.parent, *folders) if (path := folder / name).is_file()]


class Tidy:
    def __init__(self, build: Path) -> None:
        self.build = build
        self.passed = build / "tidy-passed"
        self.passed.mkdir(exist_ok=True)
        entries = json.loads((build / "compile_commands.json").read_text())
        self.commands = {Path(entry["file"]): str(entry["command"]) for entry in entries}

    def include_folders(self, file: Path) -> tuple[Path, ...]:
        named = re.findall(r" -I(\S+)", self.commands.get(file, ""))
        return tuple(map(Path, named)) or (ROOT / "src", ROOT / "tests")

    def runs(self) -> list[tuple[Path, list[str]]]:
        """Each file to check, with its options. The slow ones come first."""
        units = [file for file in self.commands if file.parent.name == "units"]
        in_units = {file for unit in units for file in included_by(unit, self.include_folders(unit))}
        tracked = subprocess.check_output(["git", "ls-files", "*.cpp"], cwd=ROOT, text=True).splitlines()
        alone = {ROOT / name for name in tracked} - in_units
        whole: list[tuple[Path, list[str]]] = [(file, []) for file in units + sorted(alone)]
        return whole + [(file, [HIDDEN_BY_UNITS]) for file in sorted(in_units)]

    def fingerprint(self, file: Path, command: list[str]) -> str:
        folders = self.include_folders(file)
        read, unopened = {file}, [file]
        while unopened:
            found = set(included_by(unopened.pop(), folders)) - read
            read |= found
            unopened += found
        digest = hashlib.sha256(repr((command, self.commands.get(file))).encode())
        for path in [CONFIG, *sorted(read)]:
            digest.update(path.read_bytes())
        return digest.hexdigest()

    def passes(self, file: Path, options: list[str]) -> bool:
        command = ["clang-tidy-19", f"-p={self.build}", f"--config-file={CONFIG}", "--quiet", *options, str(file)]
        mark = self.passed / self.fingerprint(file, command)
        if mark.exists():
            return True
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if done.returncode != 0:
            print(f"{done.stdout}FAILED clang-tidy of {file}", flush=True)
            return False
        mark.touch()
        return True


def main(build: str, part_of_path: str = "") -> int:
    tidy = Tidy(Path(build).resolve())
    runs = [run for run in tidy.runs() if part_of_path in str(run[0])]
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    with ThreadPoolExecutor(max(1, min(len(os.sched_getaffinity(0)), memory // BYTES_A_JOB))) as pool:
        failed = list(pool.map(lambda run: tidy.passes(*run), runs)).count(False)
    print(f"clang-tidy: {failed} of {len(runs)} runs failed")
    return 1 if failed or not runs else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
