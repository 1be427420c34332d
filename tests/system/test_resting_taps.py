"""Far taps that fall silent again and again: because the traffic rests, or because their mirror flaps."""

import pytest
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals


@pytest.mark.parametrize("dark_ms, period_ms", [(600, 1500), (1000, 3000)])
def test_a_mirror_that_flaps_from_the_start_gives_no_loss(tmp_path, dark_ms, period_ms):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].blind = lambda time: (time - T0) // MS % period_ms >= period_ms - dark_ms
    for n in range(6000):
        world.send(T0 + n * 5 * MS, "a", "b", world.packet("a", "b", src_port=7000))
    assert totals(analyze(world, tmp_path))["lost"] == 0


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
