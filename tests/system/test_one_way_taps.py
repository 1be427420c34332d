"""A far tap that sees only what arrives."""

import pytest
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals


def one_way_tap(one_in, is_seen):
    """Eight flows each way. Site b's tap lacks all that leaves, and has the arrivals that `is_seen` picks."""
    world = World({"a": "h1", "b": "h1"}, one_in=one_in)
    far = world.taps["b-h1"]
    times = range(T0, T0 + 12 * S, 4 * MS if one_in == 1 else MS // 2)
    for n, time in enumerate(times):
        world.send(time, "b", "a", world.packet("b", "a", src_port=7000 + n % 8))
    far.frames.clear()
    for n, time in enumerate(times):
        world.send(time, "a", "b", world.packet("a", "b", src_port=7000 + n % 8), reach=1 + is_seen(world.random))
    world.chatter(T0 - S, T0 + 16 * S)
    return world


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("share", [0.01, 0.1])
def test_one_that_passes_a_small_share_of_arrivals_vouches_for_no_loss(tmp_path, one_in, share):
    rows = analyze(one_way_tap(one_in, lambda chance: chance.random() < share), tmp_path)
    assert totals(rows)["lost"] == 0 and totals(rows)["unknown"] > 1000


def test_one_that_gets_most_arrivals_shows_their_loss(tmp_path):
    found = totals(analyze(one_way_tap(1, lambda chance: chance.random() > 0.05), tmp_path))
    assert found["lost"] > 100 * max(found["unknown"], 1)


def test_what_a_tap_missed_before_its_capture_began_hides_no_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].blind = lambda time: time < T0 + 1900 * MS
    for n in range(2000):
        is_lost = n > 500 and n % 100 == 50
        world.send(T0 + n * 4 * MS, "a", "b", world.packet("a", "b", src_port=7000), reach=2 - is_lost)
        world.send(T0 + n * 4 * MS, "b", "a", world.packet("b", "a", src_port=7000))
    world.chatter(T0 - S, T0 + 12 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 15
