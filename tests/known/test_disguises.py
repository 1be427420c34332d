"""Open bugs beside middleboxes and tunnels. Each has a file in journal/bugs/."""

from players import analyze
from taps import S, T0, World
from test_odd_captures import totals
from test_one_way_disguises import RTCP_REPORT, beside_a_stream


def test_fresh4_3_a_webinar_that_reports_in_its_own_way_hides_no_loss_of_a_subnet_that_is_cut_off(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    beside_a_stream(world, b"")
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > found["unknown"], found


def test_fresh4_3_a_webinar_that_reports_in_rtcp_hides_no_loss_of_a_subnet_that_is_cut_off(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    beside_a_stream(world, RTCP_REPORT)
    # Until then too little of the capture lies behind a verdict to show that the subnet gives no answer.
    rows = [row for row in analyze(world, tmp_path) if row["time"] >= T0 // S + 6]
    assert totals(rows) == {"sent": 2090, "lost": 190, "unknown": 0}
