"""A tunnel between the two sites' own addresses that is as busy throughout, whatever it carries."""

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, World
from test_cover_limits import encrypted
from test_odd_captures import totals


@pytest.mark.parametrize("is_tunnelled", [True, False])
def test_flows_that_leave_it_as_other_traffic_joins_it_were_not_lost(tmp_path, is_tunnelled):
    """Or it carries flows of its own all along, and those that come back were cut off."""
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
    assert totals(analyze(world, tmp_path))["lost"] == (0 if is_tunnelled else 75)
