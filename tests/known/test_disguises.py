"""Open bugs beside middleboxes and tunnels. Each has a file in journal/."""

from dataclasses import replace

from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import beside, into_sd_wan, steady, totals
from test_one_way_disguises import lost_by_port


def test_wires_8_flows_that_take_a_public_tunnel_for_a_while_hide_no_loss_of_others(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1"})
    beside(world, lambda tap, one: into_sd_wan(tap, one) if "-h" in tap and 2000 < world.serial < 3500 else one, False)
    assert lost_by_port(analyze(world, tmp_path), "wan") == {9000: 24}


def test_fresh4_3_a_webinar_hides_no_loss_of_a_subnet_that_is_cut_off(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world, 25)
    for n in range(2500):
        time, call = T0 + n * 10 * MS, Packet("198.51.100.1", "203.0.113.9", src_port=8801, dst_port=50_000)
        report = replace(call, src=call.dst, dst=call.src, src_port=50_000, dst_port=8801)
        heard = plain(replace(call, payload=b"%200d" % n)) + plain(report) * (n % 500 == 0)
        for tap in ("a-h1", "b-h1"):
            world.taps[tap].hear(time, heard)
        if n % 10 == 0:
            world.send(time + MS, "a", "b", replace(world.packet("a", "b"), dst="10.2.8.1"), reach=1)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > found["unknown"], found
