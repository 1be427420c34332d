"""Open bugs whose cases are disabled unit tests."""

import subprocess
from pathlib import Path

from harness import SOJOURN


def passes(program, name):
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}*"]
    return subprocess.run([Path(SOJOURN).parents[1] / "tests" / program, *options], timeout=100).returncode == 0


def test_judge_8_a_stray_plain_packet_does_not_blind_a_renumbered_session():
    assert passes("probe_test", "AStrayPlainPacket")


def test_one_of_two_stays_down_and_a_gap_still_counts():
    assert passes("cluster_test", "AGapCountsWithNoOrder")
