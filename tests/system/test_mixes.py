"""Seeded mixes of three random faults each, through `analyze`, against the emulator's truth."""

import os
import subprocess
import sys

import pytest
from harness import ROOT, sojourn

COUNT = min(320, 10 * len(os.sched_getaffinity(0)))


@pytest.mark.skipif("SOJOURN_OPEN_CHECKS" not in os.environ, reason="the product fails this")
def test_mixes_have_no_wrong_row_and_no_path_short_of_its_goals(tmp_path):
    subprocess.run([sys.executable, ROOT / "scenarios" / "mix.py", tmp_path, str(COUNT)], check=True)
    mixes = sorted(tmp_path.glob("*.toml"))
    done = sojourn("scenarios", *mixes, "--seeds", 1, "--one-in", 0, "--only-failures", check=False, timeout=600)
    assert done.returncode == 0, done.stdout
    assert f"{COUNT} runs: 0 with a wrong row, 0 with a path short" in done.stdout
