"""`analyze` places a hub's captures by the packets that pass through it, if it has no traffic of its own."""

import pytest
from random_ways import SECONDS, Graph
from taps import S, T0

WAY = ["a-blue", "h-blue", "h-red", "b-red"]
ERRORS = {
    "none": lambda time: time,
    "ahead": lambda time: time + 5 * S,
    "an hour behind": lambda time: time - 3600 * S,
    "steps on": lambda time: time + 3 * S * (time > T0 + 10 * S),
    "steps back": lambda time: time - 3 * S * (time > T0 + 10 * S),
}


@pytest.mark.parametrize("first, declared", [("a-blue", ""), ("h-blue", ""), ("a-blue", "h")])
@pytest.mark.parametrize("has_answers", [False, True])
@pytest.mark.parametrize("error", ERRORS)
def test_only_the_leg_that_drops_has_loss(error, has_answers, first, declared):
    """The error is the hub's, or both ends' if the hub's clocks are declared."""
    taps = [first, *(tap for tap in WAY if tap != first)]
    world = Graph({"a": ["h"], "b": [], "h": []}, dict.fromkeys(taps, ""), ["b"])
    for tap in world.taps.values():
        tap.clock = tap.clock * (tap.site == declared)
        tap.stamp = ERRORS[error if (tap.site == "h") != bool(declared) else "none"]
    world.flow("a", world.host("b"), 90, lambda _: [WAY])
    world.flow("a", world.host("b"), 10, lambda _: [WAY[:-1]])
    if has_answers:
        world.flow("b", world.host("a"), 50, lambda _: [WAY[::-1]])
    rows = [row for row in world.analyze()[0] if row["segment"] in ("leg", "transit")]
    assert not any(row["lost"] for row in rows if (row["src_site"], row["from"]) != ("a", "h-red"))
    assert 0.8 * 10 * SECONDS < sum(row["lost"] for row in rows) < 1.1 * 10 * SECONDS
