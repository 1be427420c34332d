"""Each test here asserts the right answer to an open bug, and is expected to fail."""

import importlib.util
import sys
from pathlib import Path

import pytest

SYSTEM = Path(__file__).resolve().parents[1] / "system"
sys.path.insert(0, str(SYSTEM))
spec = importlib.util.spec_from_file_location("system_fixtures", SYSTEM / "conftest.py")
fixtures = importlib.util.module_from_spec(spec)
spec.loader.exec_module(fixtures)
tmp_path, start_cluster = fixtures.tmp_path, fixtures.start_cluster


def pytest_collection_modifyitems(items):
    """Only a test's own assertion may fail it, and it must unless the bug shows by chance."""
    for item in items:
        strict = item.get_closest_marker("shows_by_chance") is None
        item.add_marker(pytest.mark.xfail(reason="a known issue", strict=strict, raises=AssertionError))
