"""Open bugs whose cases are disabled unit tests."""

import subprocess
from pathlib import Path

from harness import SOJOURN


def passes(program, name):
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}*"]
    return subprocess.run([Path(SOJOURN).parents[1] / "tests" / program, *options], timeout=100).returncode == 0


def test_fresh5_1_a_new_site_that_is_not_yet_heard_has_lost_nothing():
    assert passes("cluster_test", "ANewSite")


def test_k26_a_heartbeat_over_two_carriers_with_no_other_traffic_counts_once():
    assert passes("match_test", "ALoneHeartbeatOverBoth")
