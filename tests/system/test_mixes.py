"""Seeded mixes of random faults, through `analyze`, against the emulator's truth."""

import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from harness import ROOT, sojourn

COUNT = 320
COMPARED = 40
FLAGS = {"three-faults": ["--three-faults", "--no-background"], "full": []}


def write_mixes(folder: Path, *flags: str) -> list[Path]:
    subprocess.run([sys.executable, ROOT / "scenarios" / "mix.py", folder, str(COUNT), *flags], check=True)
    return [folder / f"{number}.toml" for number in range(COUNT)]


def known(kind: str, how: str) -> set[int]:
    text = (ROOT / "scenarios" / "failing-mixes.txt").read_text()
    return set(map(int, re.findall(rf"^{kind} (\d+) (?:{how})", text, re.M)))


def numbers_of_failures(table: str) -> tuple[set[int], set[int]]:
    """The mixes with a wrong row, and all that failed, whether by that or by a path that fell short."""
    lines = dict(re.findall(r"^(\d+)\.toml (.*)", table, re.M))
    wrong = {int(name) for name, line in lines.items() if "WRONG" in line or line.split()[1] == "0"}
    return wrong, set(map(int, lines))


def numbers_that_leave_packets_undecided(table: str) -> set[int]:
    reports = re.findall(r"^(\d+)\.toml .*((?:\n    .*)*)", table, re.M)
    return {int(name) for name, lines in reports if "losses hidden" in lines or "packets undecided" in lines}


@pytest.mark.parametrize("kind", FLAGS)
def test_no_mix_fails_but_those_that_are_known_to(tmp_path, kind):
    mixes = [mix.name for mix in write_mixes(tmp_path, *FLAGS[kind])]
    options = ["--seeds", 1, "--one-in", 0, "--only-failures", "--strict-seconds", "--examples", 100]
    table = sojourn("scenarios", *mixes, *options, check=False, timeout=1200, cwd=tmp_path).stdout
    assert f"{COUNT} runs: " in table
    wrong, failed = numbers_of_failures(table)

    assert wrong <= known(kind, "wrong"), table
    assert failed <= known(kind, "wrong|short"), table
    assert numbers_that_leave_packets_undecided(table) <= known(kind, "wrong|short: loss hidden"), table
    if failed:
        pytest.xfail(f"of {COUNT} mixes, {len(wrong)} have a wrong row, and {len(failed - wrong)} more fall short")


@pytest.mark.parametrize("rewrite", ["public_ipsec", "public_nat", "ipsec"])
@pytest.mark.parametrize("times", ["from_s = 3.3", "until_s = 4.6", "from_s = 2.1\nuntil_s = 5.4"])
def test_a_failover_gives_no_wrong_row(tmp_path, rewrite, times):
    traffic = "packets_per_second = 2000\nflows = 1000\nloss_share = 0.01\nvpn_per_second = 10\nunkept_apart = true"
    mix = tmp_path / "failover.toml"
    mix.write_text(f'least_decided_share = 0\n[traffic]\n{traffic}\n[[path]]\nrewrite = "{rewrite}"\n{times}\n')
    table = sojourn("scenarios", mix, "--seeds", 2, check=False).stdout
    assert "4 runs: 0 with a wrong row" in table, table


def test_automatic_rates_on_thin_links_give_no_wrong_row(tmp_path):
    mixes = write_mixes(tmp_path)[:COMPARED]
    options = ["--seeds", 1, "--one-in", "auto", "--link-mbps", 100]
    table = sojourn("scenarios", *mixes, *options, check=False, timeout=600).stdout
    assert f"{COMPARED} runs: 0 with a wrong row" in table, table


def test_thinned_steps_through_a_hub_keep_their_rows():
    options = ["--seed", 2, "--seeds", 1, "--one-in", "auto", "--link-mbps", 100]
    assert "2 runs: 0 with a wrong row" in sojourn("scenarios", "hub", "hub-turns-round", *options, timeout=600).stdout


def test_twins_copies_and_moved_hosts_at_a_hub_give_no_wrong_row(tmp_path):
    write_mixes(tmp_path, "--routes", "1", "--first", "700")
    mixes = [tmp_path / f"{number}.toml" for number in (700, 701, 713, 715, 730, 732, 737, 740, 742, 767)]
    table = sojourn("scenarios", *mixes, "--seeds", 1, "--one-in", 0, timeout=600).stdout
    assert "10 runs: 0 with a wrong row" in table, table


def rows_of(mix: Path) -> str:
    with TemporaryDirectory(dir=mix.parent) as name:
        folder = Path(name)
        sojourn("emulate", "captures", "--scenario", mix, "--dir", folder)
        captures = [f"--capture={file.stem}={file}" for file in sorted(folder.glob("*.pcap"))]
        return sojourn("analyze", "--format=csv", "--rows=all", "--config", folder / "network.toml", *captures).stdout


def has_small_captures_with_a_background(mix: Path) -> bool:
    traffic = tomllib.loads(mix.read_text())["traffic"]
    return traffic.get("browsing_per_second") == 300 and traffic["packets_per_second"] <= 2000


def test_traffic_from_the_internet_changes_no_row(tmp_path):
    mixes = list(islice(filter(has_small_captures_with_a_background, write_mixes(tmp_path / "with")), COMPARED))
    controls = write_mixes(tmp_path / "without", "--no-background")
    assert len(mixes) == COMPARED

    def differs(mix: Path) -> bool:
        rows = rows_of(mix)
        assert rows.count("\n") > 50
        return rows != rows_of(controls[int(mix.stem)])

    with ThreadPoolExecutor(4) as pool:
        changed = {int(mix.stem) for mix, is_changed in zip(mixes, pool.map(differs, mixes)) if is_changed}
    assert changed <= known("background", "changed")
    if changed:
        pytest.xfail(f"it changes rows in {len(changed)} of {COMPARED} mixes")
