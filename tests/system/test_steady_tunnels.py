"""A tunnel between the two sites' own addresses that is as busy throughout, whatever it carries."""

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, World
from test_cover_limits import encrypted
from test_odd_captures import totals


@pytest.mark.parametrize("is_tunnelled", [True, False])
def test_flows_that_leave_it_as_other_traffic_joins_it_were_not_lost(tmp_path, is_tunnelled):
    """Or it carries flows of its own all along, and those that come back were cut off. Its frames fit both."""
    world = World({"a": "h1", "b": "h1"})
    far = world.taps["b-h1"]
    for n in range(4000):
        time, is_away = T0 + n * 2500_000, n % 8 == 0 and 2000 <= n < 2600
        world.send(time, "a", "b", world.packet("a", "b", src_port=7000 + n % 16), reach=2 - is_away)
        if n % 8 == 0:
            far.hear(time + 20 * MS, plain(encrypted(n, ("10.1.0.1", "10.2.0.1"))))
            if not is_tunnelled:
                world.send(time, "a", "b", world.packet("a", "b", src_port=6000), reach=1)
    world.chatter(T0 - S, T0 + 14 * S)
    found = totals(analyze(world, tmp_path))
    assert (found["lost"], found["unknown"]) == (0, 75 if is_tunnelled else 75 + 500)


@pytest.mark.parametrize("flows_down", [5, 1], ids=["an-outage", "a-dead-flow"])
def test_its_odd_keepalive_hides_no_more_than_a_few_packets(tmp_path, flows_down):
    world = World({"a": "h1", "b": "h1"})
    for n in range(3000):
        is_lost = 1400 <= n < 2000 and n % 5 < flows_down
        world.send(T0 + n * 4 * MS, "a", "b", world.packet("a", "b", src_port=7000 + n % 5), reach=2 - is_lost)
    world.taps["b-h1"].hear(T0 + 6500 * MS, plain(encrypted(0, ("10.1.0.1", "10.2.0.1"))))
    world.chatter(T0 - S, T0 + 16 * S)
    # It may be any flow's, in each of the two seconds whose wait it came in.
    assert totals(analyze(world, tmp_path))["lost"] >= (589 if flows_down == 5 else 111)
