"""Open bugs that only a record of clients' requests under faults has shown."""

import pytest
from harness import ROOT
from test_lateness import needs_an_idle_machine, run


@needs_an_idle_machine
@pytest.mark.shows_by_chance
def test_carter_11_no_final_line_of_a_report_changes():
    done = run(ROOT / "tests" / "finds" / "carter" / "record.py", "--seed", 627268, "--round", "three")
    if done.returncode not in (0, 1):
        raise RuntimeError(done.stderr)
    assert "final line changed" not in done.stdout
