"""Seeded mixes of three random faults each, through `analyze`, against the emulator's truth."""

import os
import re
import subprocess
import sys

import pytest
from harness import ROOT, sojourn

COUNT = min(320, 10 * len(os.sched_getaffinity(0)))


def numbers_of_failures(table):
    """The mixes with a wrong row, and all that failed, whether by that or by a path that fell short."""
    lines = dict(re.findall(r"^(\d+)\.toml (.*)", table, re.M))
    wrong = {int(name) for name, line in lines.items() if "WRONG" in line or line.split()[1] == "0"}
    return wrong, set(map(int, lines))


def test_no_mix_fails_but_those_that_are_known_to(tmp_path):
    subprocess.run([sys.executable, ROOT / "scenarios" / "mix.py", tmp_path, str(COUNT)], check=True)
    mixes = [f"{number}.toml" for number in range(COUNT)]
    options = ["--seeds", 1, "--one-in", 0, "--only-failures"]
    table = sojourn("scenarios", *mixes, *options, check=False, timeout=600, cwd=tmp_path).stdout
    assert f"{COUNT} runs: " in table
    wrong, failed = numbers_of_failures(table)

    listed = re.findall(r"^(\d+) (wrong|short)", (ROOT / "scenarios" / "failing-mixes.txt").read_text(), re.M)
    assert wrong <= {int(number) for number, how in listed if how == "wrong"}, table
    assert failed <= {int(number) for number, _ in listed}, table
    if failed:
        pytest.xfail(f"of {COUNT} mixes, {len(wrong)} have a wrong row, and {len(failed - wrong)} more fall short")
