"""The case is in src/cluster/backup/backup_test.cpp."""

import subprocess
from pathlib import Path

from harness import SOJOURN


def test_fresh5_1_a_new_site_after_a_restore_has_lost_nothing():
    cluster_test = Path(SOJOURN).parents[1] / "tests" / "cluster_test"
    options = ["--gtest_also_run_disabled_tests", "--gtest_filter=KnownIssue.DISABLED_ANewSite*"]
    assert subprocess.run([cluster_test, *options], timeout=100).returncode == 0
