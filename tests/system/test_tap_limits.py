"""Pairs of truths about a tap that give the same captures. Each number has a file in journal/bugs/."""

from players import analyze
from taps import MS, S, T0, World
from test_cover_limits import same_captures
from test_odd_captures import totals


def test_b30_a_sorted_file_of_two_clocks_and_a_wan_that_is_too_slow_give_the_same_captures(tmp_path):
    """The NIC's clock stamps arrivals 5 s ahead of the host's, which stamps all else."""
    two_clocks, slow = worlds = [World({"a": "h1", "b": "h1"}) for _ in range(2)]
    for n in range(2000):
        time, far = T0 + n * 10 * MS, two_clocks.taps["b-h1"]
        two_clocks.send(time, "a", "b")
        far.frames[-1] = (far.frames[-1][0] + 5 * S, far.frames[-1][1])
        slow.send(time, "a", "b", wan=5 * S + 20 * MS)
    for world in worlds:
        world.chatter(T0 - S, T0 + 30 * S)
    assert same_captures(*worlds)
    found = totals(analyze(slow, tmp_path))
    assert found["lost"] + found["unknown"] == 2000
