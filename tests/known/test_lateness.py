"""Open bugs of time, memory and the 1%. Each name has a file in journal/bugs/."""

import os
import re
import subprocess
import time
from pathlib import Path

import pytest
from harness import ROOT, SOJOURN, sojourn
from test_disabled_units import passes
from test_faults import kill

MACHINES = ROOT / "bench" / "machines"
needs_an_idle_machine = pytest.mark.skipif(
    "REHEARSE" not in os.environ, reason="set REHEARSE=1: it takes up to 32 idle cores for minutes"
)


def run(*command, **settings):
    environment = os.environ | {"SOJOURN": str(SOJOURN)} | settings
    return subprocess.run(list(map(str, command)), env=environment, cwd=ROOT, capture_output=True, text=True)


def is_right_and_on_time(*options):
    return run(ROOT / "bench" / "brief.py", "--sojourn", SOJOURN, "--flow-seconds", 1, *options).returncode == 0


def test_b102_an_overdue_row_names_the_review_that_it_waits_for():
    assert passes("cluster_test", "IsNamedInAnOverdueRow")


def test_b112_a_stall_at_the_end_of_a_slow_spell_holds_no_report_for_10_s():
    assert passes("probe_test", "B112")


def test_b153_the_one_collector_of_twelve_that_recovers_is_found_in_10_s():
    assert passes("probe_test", "B153")


@needs_an_idle_machine
@pytest.mark.parametrize(
    "options",
    [
        pytest.param("--scenario growth --fraction 0.016 --readers 10 --seed 8411", id="b106"),
        pytest.param("--scenario backbone --fraction 0.005 --kill-zone-at 6 --duration 20", id="b108"),
        pytest.param("--scenario backbone --sites 40 --fraction 0.15 --duration 20", id="b109"),
        pytest.param("--scenario backbone --sites 100 --fraction 0.02 --duration 20 --stall 5", id="b149-b151"),
    ],
)
def test_a_load_beyond_the_reference_is_right_and_on_time(options):
    assert is_right_and_on_time(*options.split())


@needs_an_idle_machine
def test_b107_one_pair_of_sites_with_4_million_records_a_second_is_right_and_on_time(tmp_path):
    reference = (ROOT / "scenarios" / "loads" / "reference.toml").read_text()
    pair = tmp_path / "pair.toml"
    pair.write_text(reference.replace("count = 40", "count = 2\nlink_mbps = 400000").replace("500000", "25000"))
    assert is_right_and_on_time("--scenario", pair, "--fraction", 20, "--duration", 16, "--seed", 7331)


def play_mixed_traffic(case, out):
    load = f"--scenario '{MACHINES / 'mixed.toml'}' --seed 4801"
    settings = {"ZONES": "true", "COLLECTORS": "6", "CORES": "0", "EVERY_ROW": "1", "FLOWS": "1000", "LINGER": "60"}
    return run(MACHINES / "rehearse", out, case, load, **settings)


@needs_an_idle_machine
def test_b110_rows_are_on_time_once_a_majority_is_back(tmp_path):
    assert "no violation" in play_mixed_traffic("majority-lost", tmp_path / "out").stdout


@needs_an_idle_machine
@pytest.mark.parametrize("case", ["servers-in-turn", "probes-in-turn", "etcd-in-turn"])
def test_b120_the_promise_check_passes(case, tmp_path):
    assert play_mixed_traffic(case, tmp_path / "out").returncode == 0


@needs_an_idle_machine
def test_b152_sites_that_return_to_small_disks_are_live_again_in_5_s(tmp_path):
    command = [MACHINES / "rehearse", tmp_path / "out", "ten-sites", "--sites 8 --fraction 0.5"]
    said = run(*command, CORES="0", DISK="400m", LINGER="50").stdout
    assert float(said.split("live again in ")[1].split()[0]) <= 5


@needs_an_idle_machine
def test_b154_one_overloaded_trio_costs_no_promise_elsewhere(tmp_path):
    settings = {"ZONES": "true", "COLLECTORS": "6", "CORES": "2", "DISK": "8g"}
    assert run(MACHINES / "rehearse", tmp_path / "out", "overload", **settings).returncode == 0


@needs_an_idle_machine
def test_b114_a_large_network_keeps_a_collector_within_the_least_budget(start_cluster):
    network = sojourn("emulate", "network", "--scenario", "backbone", "--sites", 1600).stdout
    cluster = start_cluster(network, collectors=1)
    kill(cluster, "c1")
    collector = cluster.run("c1", "--memory-gib", 0.25)
    time.sleep(20)
    peak_kib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{collector.pid}/status").read_text())[1])
    assert peak_kib <= 256 * 1024
