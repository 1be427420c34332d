"""Wrong answers from clocks. Each mix's name begins with its bug's."""

import subprocess
from pathlib import Path

import pytest
from harness import SOJOURN, sojourn

MIXES = sorted(Path(__file__).with_name("clock_mixes").glob("*.toml"))


@pytest.mark.parametrize("mix", MIXES, ids=lambda mix: mix.stem)
def test_every_row_is_right(mix):
    sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0)


def test_k42_a_slews_bend_on_a_short_hop_is_within_the_bound():
    solver_tests = Path(SOJOURN).parents[1] / "tests" / "clock_test"
    if not solver_tests.exists():
        pytest.skip("clock_test is not built")
    subprocess.run([solver_tests, "--gtest_also_run_disabled_tests", "--gtest_filter=Slews.DISABLED_*"], check=True)
