"""Open bugs beside middleboxes and tunnels. Each has a file in journal/."""

from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals
from test_one_way_disguises import RTCP_REPORT, beside_a_stream, quiet_lane, syslog


def test_fresh4_7_heavy_loss_makes_no_false_loss_of_a_proxied_flow_beside_local_logging(tmp_path):
    world = World({"a": "h1", "b": "e1"})
    syslog(world, 20, 1250 * MS, lambda n: n % 2 == 0)
    for n in range(5):
        local = Packet("10.2.0.77", "10.2.7.7", src_port=40_000, dst_port=514)
        world.taps["b-e1"].hear(T0 + 800 * MS + n * 5 * S, plain(local))
    assert totals(analyze(world, tmp_path))["lost"] <= 10


def test_fresh9_3_a_proxied_flow_that_is_all_that_a_lane_carries_is_not_loss(tmp_path):
    world = World({"a": "h1", "b": "e1"})
    quiet_lane(world, 20, others=0, logs=10)
    assert totals(analyze(world, tmp_path))["lost"] == 0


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
