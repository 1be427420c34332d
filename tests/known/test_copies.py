"""Copies that `analyze` still counts twice. journal/index.md explains the numbers."""

from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals


def test_k25_a_lone_copy_that_trails_by_5_s_on_a_busy_lane_counts_once(tmp_path):
    world = World({"a": "h1", "b": "e1 h1"})
    for n in range(5000):
        world.send(T0 + n * 2 * MS, "a", "b")
    world.send(T0 + 2 * S, "a", "b", copies=[(1, 0, 5 * S), (2, 0, 5 * S)])
    world.chatter(T0 - S, T0 + 14 * S)
    assert totals(analyze(world, tmp_path), "ingress")["sent"] == 5001
