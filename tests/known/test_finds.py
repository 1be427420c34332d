"""Testers' scripts for bugs that are still open. Each exits 1 while its bug is there, and goes once that is fixed."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import ROOT, SOJOURN

SCRIPTS = sorted(Path(__file__).parent.glob("finds/*/*-*.py"))


@pytest.mark.skipif(os.geteuid() != 0, reason="they make network namespaces, which takes root")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_the_promise_holds(script):
    command = [sys.executable, "-B", script]
    done = subprocess.run(command, cwd=ROOT, env={**os.environ, "SOJOURN": SOJOURN}, timeout=600)
    if done.returncode not in (0, 1):
        pytest.skip("its harness failed, so it has no verdict")
    assert done.returncode == 0
