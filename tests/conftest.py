"""Starts the longest tests first, so that none is left running alone at the end (docs/testing.md#ci)."""

import os
from collections import Counter
from pathlib import Path

import pytest

SLOW_TESTS = Path(__file__).with_name("slow.txt")
LEAST_SLOW_S = 5

measured_s = Counter()


def recorded_s():
    lines = SLOW_TESTS.read_text().splitlines()
    return {test: int(seconds) for seconds, test in (line.split(" ", 1) for line in lines)}


def shares_a_fixture(item):
    return any(found[-1].scope in ("module", "class") for found in item._fixtureinfo.name2fixturedefs.values())


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Tests that share a fixture stay together and in order, on one worker, which then makes it only once."""
    recorded = recorded_s()
    group_of, group_s = {}, Counter()
    for item in items:
        group_of[item] = item.nodeid
        if shares_a_fixture(item):
            group_of[item] = item.path.stem
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
        may_be_slow = shares_a_fixture(item) or "start_cluster" in item.fixturenames
        group_s[group_of[item]] += recorded.get(item.nodeid, LEAST_SLOW_S if may_be_slow else 0)
    items.sort(key=lambda item: (-group_s[group_of[item]], group_of[item] if group_s[group_of[item]] else ""))


def pytest_runtest_logreport(report):
    group = "@" + Path(report.location[0]).stem
    measured_s[report.nodeid.removesuffix(group)] += report.duration


def pytest_sessionfinish(session):
    if "RENEW_SLOW_TESTS" in os.environ and not hasattr(session.config, "workerinput"):
        known = recorded_s() | {test: round(seconds) for test, seconds in measured_s.items()}
        slow = [f"{seconds} {test}\n" for test, seconds in sorted(known.items()) if seconds >= LEAST_SLOW_S]
        SLOW_TESTS.write_text("".join(slow))
