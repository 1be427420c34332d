"""Open bugs on paths with few samples a second. Each has a file in journal/."""

import re
import subprocess
from pathlib import Path

from harness import SOJOURN


def test_repeated_incidents_loss_on_a_carriers_thin_paths_is_listed_once():
    bench = Path(SOJOURN).with_name("incidents_bench")
    said = subprocess.check_output([bench, "25", "12", "10", "0.004"], text=True)
    assert int(re.search(r"(\d+) repeats", said)[1]) == 0
