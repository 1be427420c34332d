"""What `recover` still gets wrong. The cases are in src/cluster/recovery/rollback_test.cpp."""

import subprocess
from pathlib import Path

import pytest
from harness import SOJOURN

CLUSTER_TEST = Path(SOJOURN).parents[1] / "tests" / "cluster_test"


@pytest.mark.skipif(not CLUSTER_TEST.exists(), reason="`make everything` builds the unit tests")
@pytest.mark.parametrize("bug", ["K4", "K8"])
def test_recover_loses_and_hides_nothing_that_survives(bug):
    command = [CLUSTER_TEST, "--gtest_also_run_disabled_tests", f"--gtest_filter=KnownIssue.DISABLED_{bug}*"]
    assert subprocess.run(command, timeout=100).returncode == 0
