"""B92: `analyze` refuses captures of a site that has no clock source, and all of whose traffic is in tunnels."""

import subprocess

import pytest
from harness import ROOT, sojourn


@pytest.mark.parametrize("number", ["221001180", "221002462"])
def test_the_mix_is_analyzed(number, tmp_path):
    subprocess.run([ROOT / "scenarios" / "mix.py", tmp_path, "1", "--first", number, "--detours", "0.3"], check=True)
    assert " 0 refused" in sojourn("scenarios", tmp_path / f"{number}.toml", "--seeds", 1, "--one-in", 0).stdout
