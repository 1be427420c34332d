"""Open bugs of taps and tunnels that outlast what a verdict reads. Each has a file in journal/bugs/."""

from players import analyze
from taps import MS, T0, World
from test_odd_captures import totals
from test_vpn_users import beside_a_vpn_user


def test_b73_a_vpn_user_hides_no_part_of_a_long_outage(tmp_path):
    assert totals(analyze(beside_a_vpn_user(30), tmp_path))["lost"] == 6000


def test_capture_3_a_mirror_that_flaps_briefly_from_the_start_gives_no_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].blind = lambda time: (time - T0) // MS % 1100 >= 900
    for n in range(6000):
        world.send(T0 + n * 5 * MS, "a", "b", world.packet("a", "b", src_port=7000))
    assert totals(analyze(world, tmp_path))["lost"] == 0
