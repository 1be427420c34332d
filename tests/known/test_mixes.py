"""Mixes of faults that `analyze` still gets wrong. Each file's name begins with its bug's."""

from pathlib import Path

import pytest
from harness import sojourn
from test_mended_mixes import FOLDER, MOST_SHORT_PATHS


@pytest.mark.parametrize("mix", sorted(Path(__file__).with_name("mixes").glob("*.toml")), ids=lambda mix: mix.stem)
def test_every_row_is_right(mix):
    sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0)


@pytest.mark.parametrize("name", [name for name, paths in MOST_SHORT_PATHS.items() if paths > 0])
def test_no_path_falls_short_in_a_mix_whose_rows_are_right(name):
    sojourn("scenarios", FOLDER / f"{name}.toml", "--seeds", 1, "--one-in", 0)


def test_strays_seed_two_strays_among_short_flows_hide_no_loss():
    sojourn("scenarios", "strays", "--seed", 10, "--seeds", 1, "--one-in", 16)
