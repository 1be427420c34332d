"""Wrong answers from clocks. Each mix's name begins with its bug's."""

from pathlib import Path

import pytest
from harness import sojourn

MIXES = sorted(Path(__file__).with_name("clock_mixes").glob("*.toml"))


@pytest.mark.parametrize("mix", MIXES, ids=lambda mix: mix.stem)
def test_every_row_is_right(mix):
    sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0)
