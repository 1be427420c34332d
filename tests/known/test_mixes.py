"""Mixes of faults that `analyze` still gets wrong. Each file's name begins with its bug's."""

from pathlib import Path

import pytest
from harness import HarnessError, sojourn
from test_mended_mixes import FOLDER, MOST_SHORT_PATHS


def passes(*arguments):
    done = sojourn("scenarios", *arguments, "--seeds", 1, check=False, timeout=900)
    if "1 runs:" not in done.stdout:
        raise HarnessError(done.stderr)
    return done.returncode == 0


@pytest.mark.parametrize("mix", sorted(Path(__file__).with_name("mixes").glob("*.toml")), ids=lambda mix: mix.stem)
def test_every_row_is_right(mix):
    assert passes(mix, "--one-in", 0)


@pytest.mark.parametrize("name", [name for name, paths in MOST_SHORT_PATHS.items() if paths > 0])
def test_no_path_falls_short_in_a_mix_whose_rows_are_right(name):
    assert passes(FOLDER / f"{name}.toml", "--one-in", 0)


def test_strays_seed_two_strays_among_short_flows_hide_no_loss():
    assert passes("strays", "--seed", 10, "--one-in", 16)
