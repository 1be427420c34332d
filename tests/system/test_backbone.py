"""Small cuts of the backbone load, through `analyze`, against the emulator's truth."""

import re

import pytest
from harness import ROOT, sojourn

# The hubs, and then each kind of spoke, as `bench --sites` leaves them.
FORTY_SITES, TWENTY_SITES = [2, 7, 2, 21, 8], [2, 3, 1, 10, 4]


def table_of(folder, load, counts, fraction, seed, seconds=5):
    """Runs the load with so many sites of each kind, and that fraction of each one's traffic."""
    text = (ROOT / "scenarios" / "loads" / f"{load}.toml").read_text()
    left = iter(counts)
    text = re.sub(r"(?m)^count = \d+", lambda _: f"count = {next(left)}", text)
    text = re.sub(r"(per_second = )(\d+)", lambda found: f"{found[1]}{int(found[2]) * fraction:g}", text)
    text = text.replace("flows = 5000000", f"flows = {round(fraction * 640_000)}")
    (folder / "cut.toml").write_text(text.replace("seconds = 30", f"seconds = {seconds}"))
    return sojourn("scenarios", folder / "cut.toml", "--seed", seed, "--seeds", 1, "--one-in", 0, timeout=900).stdout


def test_with_fed_by_all_but_a_thousandth_of_the_packets_are_decided(tmp_path):
    table = table_of(tmp_path, "backbone", FORTY_SITES, 0.005, 60623)
    decided, _, _, found = map(float, re.findall(r"([\d.]+)%", table.splitlines()[1])[:4])
    assert decided >= 99.9 and found >= 95, table


@pytest.mark.parametrize("load", ["backbone", "backbone-undeclared"])
@pytest.mark.parametrize(
    "seed", [60624, 60640, 60643], ids=["a-way-skipped-its-hub", "a-transit-had-false-loss", "a-hubs-step-had-no-row"]
)
def test_a_thin_group_through_a_hub_has_no_wrong_row(tmp_path, load, seed):
    assert "1 runs: 0 with a wrong row" in table_of(tmp_path, load, TWENTY_SITES, 0.005, seed, seconds=4)
