"""Seeds of the simulation that fail. A change to the product can shift a seed, so that it passes by chance."""

import subprocess
from pathlib import Path

import pytest
from harness import SOJOURN

SIMULATE = Path(SOJOURN).with_name("simulate")


@pytest.mark.shows_by_chance
@pytest.mark.skipif(not SIMULATE.exists(), reason="`make everything` builds the simulation")
@pytest.mark.parametrize(
    "mode, seed",
    [
        ("single", "61026081"),
        ("mixed", "83181812"),
        ("mixed", "83221943"),
        ("mixed", "131000733"),
        ("mixed", "131003923"),
        ("zones", "131000058"),
        ("zones", "131000518"),
        ("overload", "20"),
        ("routes", "73"),
        ("routes", "83"),
        ("routes", "530000233"),
        ("routes", "550000244"),
        ("routes", "131000066"),
        ("routes", "131000606"),
    ],
)
def test_the_seed_keeps_every_promise(mode, seed):
    assert subprocess.run([SIMULATE, "--mode", mode, "--seeds", seed], timeout=900).returncode == 0
