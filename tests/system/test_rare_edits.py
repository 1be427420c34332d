"""A device edits so few packets that the far tap samples none of them. Only the taps' counts show that they came."""

import random
from dataclasses import replace

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, US, World
from test_cover_limits import of_four_flows
from test_odd_captures import totals

PACKETS = 30_000


def busy_world(is_edited=lambda n: False, is_dropped=lambda n: False, delay=lambda n: 20 * MS, packet_of=of_four_flows):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(PACKETS):
        world.taps["b-h1"].rewrite = lambda packet: replace(packet, payload=b"censored") if is_edited(n) else packet
        world.send(T0 + n * MS // 5, "a", "b", packet_of(world, n), wan=delay(n), reach=2 - is_dropped(n))
    world.chatter(T0 - S, T0 + 10 * S)
    return world


@pytest.mark.parametrize("jitter", [1, 300 * US], ids=["in-order", "some-overtake"])
def test_rare_edits_that_the_far_tap_does_not_sample_are_not_loss(tmp_path, jitter):
    chance = random.Random(1)
    world = busy_world(is_edited=lambda n: n % 400 == 0, delay=lambda n: 20 * MS + chance.randrange(jitter))
    found = totals(analyze(world, tmp_path))
    assert found["lost"] == 0 < found["unknown"]


def test_edits_of_flows_that_share_nothing_are_not_loss_beside_more_real_loss(tmp_path):
    """Sampling is by the data, so a run with no edits keeps the same packets at the near tap."""

    def of_many_hosts(world, n):
        hosts = {"src": world.host("a", number=10 + n % 97), "dst": world.host("b", number=10 + n % 97)}
        return replace(world.packet("a", "b", src_port=20_000 + n % 97, dst_port=5000 + n % 97), **hosts)

    found = {}
    for edits in (False, True):
        (tmp_path / str(edits)).mkdir()
        world = busy_world(lambda n: edits and n % 400 == 200, lambda n: n % 400 < 3, packet_of=of_many_hosts)
        found[edits] = totals(analyze(world, tmp_path / str(edits)))
    assert found[False]["unknown"] == 0 < found[True]["unknown"]
    assert 0 < found[True]["lost"] <= found[False]["lost"]


@pytest.mark.parametrize("trouble", ["nothing", "overtaking", "copies"])
def test_equal_counts_hide_no_loss_where_packets_overtake_or_are_copied(tmp_path, trouble):
    chance = random.Random(1)
    jitter = 600 * US if trouble == "overtaking" else 1
    world = busy_world(is_dropped=lambda n: n % 40 == 0, delay=lambda n: 20 * MS + chance.randrange(jitter))
    far = world.taps["b-h1"]
    if trouble == "copies":
        far.frames += [(time + 50 * US, frame) for time, frame in far.frames if chance.random() < 0.02]
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > 30 and found["unknown"] == 0


@pytest.mark.parametrize("strays, most_unknown", [(12, 0), (72, 1)])
def test_strays_hide_only_the_losses_whose_place_in_the_count_they_may_have_taken(tmp_path, strays, most_unknown):
    """They come at random, 2 or 12 a second, beside 46 lost samples."""
    world, chance = busy_world(is_dropped=lambda n: n % 40 == 0), random.Random(2)
    for n in [chance.randrange(PACKETS) for _ in range(strays)]:
        stray = replace(of_four_flows(world, n), payload=b"censored")
        world.taps["b-h1"].hear(T0 + n * MS // 5 + 20 * MS + 100 * US, plain(stray))
    found = totals(analyze(world, tmp_path))
    assert found["lost"] + found["unknown"] == 46 and found["unknown"] <= most_unknown
