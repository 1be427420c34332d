"""The WAN drops most TCP segments once, and each is sent again with the same bytes. None is timed from its original."""

import itertools

import pytest
from players import analyze
from taps import MS, S, T0, US, World
from verdicts import judge


def resent_segments(stages, one_in, samples_per_second, flows, resend_ms, doubling_stage, most_copy_gap_us):
    """The tap of `doubling_stage`, counted from the source, sees every frame twice."""
    world = World({"a": stages, "b": stages}, one_in)
    dice, hops, time = world.random, len(stages.split()), T0

    def copies():
        later = dice.randrange(most_copy_gap_us * US // 10, most_copy_gap_us * US)
        return [] if doubling_stage is None else [(doubling_stage % (2 * hops), 0, later)]

    for number in range(5 * samples_per_second * one_in):
        sent = time = time + int(dice.expovariate(samples_per_second * one_in) * S)
        packet = world.packet("a", "b", proto=6, src_port=5000 + dice.randrange(flows), seq=1000 * number)
        if dice.random() < 0.6:
            world.send(sent, "a", "b", packet, reach=hops, copies=copies())
            sent += resend_ms * MS
        world.send(sent, "a", "b", packet, wan=50 * MS + dice.randrange(700 * US), copies=copies())
    world.chatter(T0 - S, T0 + 9 * S)
    return world


TAPS = {"sound": (None, 30), "far doubles": (-1, 30), "near doubles": (0, 30), "near trails": (0, 3000)}
LOADS = [(1, 5, 8), (1, 60, 1), (1, 60, 1000), (16, 5, 1), (16, 20, 8)]


@pytest.mark.parametrize("stages, resend_ms, taps, load", itertools.product(["e1 h1", "h1"], [3, 30], TAPS, LOADS))
def test_no_row_is_wrong(tmp_path, stages, resend_ms, taps, load):
    world = resent_segments(stages, *load, resend_ms, *TAPS[taps])
    verdict = judge(world, analyze(world, tmp_path))
    assert not verdict.wrong
    assert verdict.totals["delivered"]


@pytest.mark.parametrize("resend_ms", [3, 30])
def test_a_hand_off_that_sees_both_shows_the_loss_end_to_end(tmp_path, resend_ms):
    world = resent_segments("e1 h1", 1, 60, 8, resend_ms, *TAPS["sound"])
    rows = [row for row in analyze(world, tmp_path) if not row["flow"] and row["segment"] == "end_to_end"]
    dropped = sum(
        not passage.exits for key, passages in world.truth.items() if key[2] == "end_to_end" for passage in passages
    )
    assert sum(row["lost"] + row["unknown"] + row["repeats"] for row in rows) >= dropped
    assert sum(row["lost"] for row in rows) >= 0.95 * dropped
