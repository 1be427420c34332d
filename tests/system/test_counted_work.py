"""The work that probes and collectors do stays near what bench/counts/recorded.json says."""

import subprocess
import sys
from pathlib import Path

import pytest

from harness import ROOT, SOJOURN

COUNT_WORK = Path(SOJOURN).with_name("count_work")


@pytest.mark.skipif(not COUNT_WORK.exists(), reason="count_work is not built beside sojourn")
def test_counted_work_is_as_recorded():
    done = subprocess.run([sys.executable, ROOT / "bench/counts/check.py", "--program", COUNT_WORK])
    assert done.returncode == 0, "the captured output has the counts"
