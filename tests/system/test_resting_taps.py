"""Far taps that fall silent again and again: because the traffic rests, or because their mirror flaps."""

import pytest
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals


@pytest.mark.parametrize("dark_ms, period_ms", [(200, 1100), (600, 1500), (1000, 3000)])
def test_a_mirror_that_flaps_from_the_start_gives_no_loss(tmp_path, dark_ms, period_ms):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].blind = lambda time: (time - T0) // MS % period_ms >= period_ms - dark_ms
    for n in range(6000):
        world.send(T0 + n * 5 * MS, "a", "b", world.packet("a", "b", src_port=7000))
    assert totals(analyze(world, tmp_path))["lost"] == 0


@pytest.mark.parametrize("gap_ms", [1, 23])
def test_nor_does_one_that_blinks_again_and_again_beside_traffic_both_ways(tmp_path, gap_ms):
    """What leaves b is for a third site, and is lost on the way. So no stranger shows the blinks."""
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    world.taps["b-h1"].blind = lambda time: (time - T0) // MS % 500 >= 440
    for n in range(8000):
        world.send(T0 + n * MS, "c", "b", world.packet("c", "b", src_port=7000))
        if n % gap_ms == 0:
            world.send(T0 + n * MS, "a", "b", world.packet("a", "b", src_port=7000))
        world.send(T0 + n * MS, "b", "c", world.packet("b", "c", src_port=7000), reach=1)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_outages_as_brief_and_regular_are_loss_if_the_tap_goes_on_hearing_hellos(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for n in range(2200):
        world.send(
            T0 + n * 5 * MS, "a", "b", world.packet("a", "b", src_port=7000), reach=2 - (n % 220 in range(100, 140))
        )
    world.chatter(T0 - S, T0 + 15 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 400


@pytest.mark.parametrize("is_a_stray", [True, False])
def test_one_measured_packet_lets_no_dead_port_vouch(tmp_path, is_a_stray):
    world = World({"a": "h1", "b": "h1"})
    for n in range(2000):
        world.send(T0 + n * 10 * MS, "a", "b", reach=2 if n in (0, 1999) else 1)
    if not is_a_stray:
        world.chatter(T0 - S, T0 + 24 * S)
    assert totals(analyze(world, tmp_path))["lost"] == (0 if is_a_stray else 1998)


@pytest.mark.parametrize("is_near_tap_busy", [False, True])
def test_traffic_that_rests_after_long_runs_hides_no_loss(tmp_path, is_near_tap_busy):
    world = World({"a": "h1", "b": "h1"})
    if is_near_tap_busy:
        world.chatter(T0 - S, T0 + 30 * S)
        world.taps["b-h1"].frames.clear()
    for n in range(3000):
        if n % 500 < 400:
            is_lost = n % 20 == 10 and 500 < n < 2500
            world.send(T0 + n * 10 * MS, "a", "b", world.packet("a", "b", src_port=7000), 280 * MS, reach=2 - is_lost)
    assert totals(analyze(world, tmp_path))["lost"] == 80


@pytest.mark.parametrize("down_ms, period_ms, is_answered", [(150, 3100, False), (30, 700, True)])
def test_brief_outages_are_loss_if_they_are_rare_or_the_answers_stop_too(tmp_path, down_ms, period_ms, is_answered):
    world, lost = World({"a": "h1", "b": "h1"}), 0
    for n in range(9000):
        is_lost = n % period_ms >= period_ms - down_ms
        lost += is_lost and n >= 4000
        world.send(T0 + n * MS, "a", "b", world.packet("a", "b", src_port=7000), reach=2 - is_lost)
        if is_answered and not is_lost:
            world.send(T0 + n * MS + 20_500_000, "b", "a", world.packet("b", "a", src_port=9000))
    world.chatter(T0 - S, T0 + 13 * S, gap=S)
    # At first the tap has no habit, and doubts its own pauses.
    assert totals([row for row in analyze(world, tmp_path) if row["time"] >= T0 // S + 4])["lost"] == lost


def two_carriers(send):
    """The first carrier's far mirror flaps. `send` is called 500 times a second."""
    world = World({"a": "h1 h2", "b": "h1 h2"})
    for name, tap in world.taps.items():
        tap.clock += f'\ncarrier = "{name[2:]}"\ncircuit = "{name[2:]}"'
    world.taps["b-h1"].blind = lambda time: (time - T0) // MS % 1200 >= 600
    for n in range(6000):
        send(world, n, T0 + n * 2 * MS, world.packet("a", "b", src_port=7000 + n % 3))
    return world


def test_a_flapping_mirror_gives_no_loss_in_flows_that_its_partner_shares(tmp_path):
    world = two_carriers(lambda world, n, time, packet: world.send(time, "a", "b", packet, via=n))
    assert totals(analyze(world, tmp_path))["lost"] == 0


@pytest.mark.parametrize("wan_ms", [10, 60])
def test_nor_of_its_carriers_copies(tmp_path, wan_ms):
    def send(world, n, time, packet):
        world.send(time, "a", "b", packet, wan_ms * MS)
        world.send(time, "a", "b", packet, via=1)

    assert totals(analyze(two_carriers(send), tmp_path))["lost"] == 0


def test_a_carriers_copies_are_lost_if_its_tap_goes_on_hearing_hellos(tmp_path):
    def send(world, n, time, packet):
        world.send(time, "a", "b", packet, reach=2 - (n % 600 >= 300))
        world.send(time, "a", "b", packet, via=1)

    world = two_carriers(send)
    world.taps["b-h1"].blind = lambda time: False
    world.chatter(T0 - S, T0 + 16 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 3000


def test_a_flapping_mirror_gives_no_loss_in_a_flow_that_is_slower_than_the_rest(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].blind = lambda time: (time - T0) // MS % 510 >= 400
    for n in range(12_000):
        world.send(T0 + n * MS, "a", "b", world.packet("a", "b", src_port=7000 + n % 3), (10 if n % 3 else 70) * MS)
    assert totals([row for row in analyze(world, tmp_path) if row["time"] >= T0 // S + 2])["lost"] == 0
