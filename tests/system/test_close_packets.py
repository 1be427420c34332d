"""Packets that pass a tap within one microsecond."""

from dataclasses import replace

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, US
from translated import Translated

BURSTS = 100


def reordered(folder, last_turns, last_gap, one_in=1):
    """Bursts go from a through hub c to b, 107 ns apart. Only the last leg may change their order, or their gaps."""
    world = Translated(one_in, {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    for burst in range(BURSTS):
        for n, turn in enumerate(last_turns):
            packet, time = world.packet("a", "b", src_port=5000), T0 + burst * 20 * MS
            for hop, tap in enumerate(["a-h1", "c-h1", "c-h2", "b-h1"]):
                offset = turn * last_gap if tap == "b-h1" else n * 107
                world.taps[tap].hear(time + hop * 10 * MS + offset, plain(replace(packet, ttl=63 - hop)))
    world.chatter(T0 - S, T0 + 6 * S)
    rows = [row for row in analyze(world, folder) if not row["flow"] and row["segment"] != "end_to_end"]
    places = [("wan", "a-h1"), ("leg", "a-h1"), ("transit", "c-h1"), ("leg", "c-h2")]
    return [sum(row["reordered"] for row in rows if (row["segment"], row["from"]) == place) for place in places]


@pytest.mark.parametrize("one_in", [1, "auto"])
@pytest.mark.parametrize("gap", [107, 5 * US])
def test_a_burst_that_keeps_its_order_is_not_reordered(tmp_path, gap, one_in):
    assert reordered(tmp_path, range(8), gap, one_in) == [0, 0, 0, 0]


def test_packets_that_left_in_one_microsecond_have_an_order(tmp_path):
    assert reordered(tmp_path, (0, 1, 2, 4, 3, 5, 6, 7), 5 * US) == [BURSTS, 0, 0, BURSTS]


@pytest.mark.parametrize("turns, overtaken", [((0, 1, 2, 4, 3, 5, 6, 7), 1), ((1, 2, 3, 0, 4, 7, 6, 5), 5)])
def test_so_do_those_that_arrive_in_one(tmp_path, turns, overtaken):
    assert reordered(tmp_path, turns, 107)[0] == overtaken * BURSTS


@pytest.mark.parametrize("gap", [107, 5 * US])
@pytest.mark.parametrize(
    "dscps, turns, overtaken",
    [
        ((0, 46), (1, 0), 1),
        ((46, 0), (1, 0), 1),
        ((46, 0, 46, 0), (0, 1, 2, 3), 0),
        ((0, 46, 0, 10, 46), (4, 0, 2, 1, 3), 2),
    ],
)
def test_so_do_those_under_different_dscps(tmp_path, dscps, turns, overtaken, gap):
    world = Translated()
    for burst in range(BURSTS):
        time = T0 + burst * 20 * MS
        for n, (dscp, turn) in enumerate(zip(dscps, turns)):
            packet = world.packet("a", "b", src_port=5000, dscp=dscp)
            world.carry(time + n * 107, ("a-h1", packet))
            world.carry(time + 10 * MS + turn * gap, ("b-h1", packet))
    world.chatter(T0 - S, T0 + 6 * S)
    rows = [row for row in analyze(world, tmp_path) if not row["flow"] and row["segment"] == "wan"]
    assert sum(row["reordered"] for row in rows) == overtaken * BURSTS
