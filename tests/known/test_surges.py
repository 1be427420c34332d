"""Seeds in which a minute of overload is felt for too long. A change to the product can shift a seed."""

import subprocess

import pytest
from test_seeds import SIMULATE


@pytest.mark.shows_by_chance
@pytest.mark.skipif(not SIMULATE.exists(), reason="`make everything` builds the simulation")
def test_long_jobs_end_with_the_overload():
    for seed in ("29", "38", "41"):
        assert subprocess.run([SIMULATE, "--squeeze", "cores", "--seeds", seed], timeout=900).returncode == 0
