"""Open bugs that `analyze` shows on captures with a known truth. journal/index.md explains the numbers."""

from dataclasses import replace

from frames import plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import steady, totals


def test_k21_one_host_that_moves_away_is_not_loss(tmp_path):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    steady(world)
    for n in range(1000):
        packet, sent = replace(world.packet("a", "b", src_port=7000), dst=world.host("b", number=77)), n * 10 * MS
        world.taps["a-h1"].hear(T0 + sent + MS, plain(packet))
        world.taps["b-h1" if n < 500 else "c-h1"].hear(T0 + sent + 21 * MS, plain(packet))
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_k25_a_copy_that_trails_by_20_s_counts_once(tmp_path):
    world = World({"a": "h1", "b": "e1 h1"})
    steady(world, 30)
    world.send(T0 + 2 * S, "a", "b", copies=[(1, 0, 20 * S), (2, 0, 20 * S)])
    assert totals(analyze(world, tmp_path), "ingress")["sent"] == 3001


def test_k34_segments_that_the_far_tap_sees_merged_are_not_lost(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for n in range(1000):
        halves = [
            world.packet("a", "b", proto=6, src_port=7000, seq=400 * n + 200 * half, payload=bytes([half] * 200))
            for half in (0, 1)
        ]
        merged = replace(halves[0], payload=halves[0].payload + halves[1].payload)
        world.taps["a-h1"].hear(T0 + n * 10 * MS, plain(halves[0]) + plain(halves[1]))
        world.taps["b-h1"].hear(
            T0 + (n + 2) * 10 * MS, plain(halves[0]) + plain(halves[1]) if n % 50 else plain(merged)
        )
    world.chatter(T0 - S, T0 + 14 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_k62_a_flow_whose_packets_begin_alike_is_sampled_like_any(tmp_path):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(1600):
        world.send(T0 + n * 5 * MS, "a", "b", world.packet("a", "b", src_port=7, payload=bytes(90) + b"%5d" % n))
    world.chatter(T0 - S, T0 + 12 * S)
    assert 50 < totals(analyze(world, tmp_path))["sent"] < 200


def test_field_5_unfinished_checksums_hide_no_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    world.taps["a-h1"].wire = lambda packet: plain(replace(packet, checksum=0x1234))
    for tap in world.taps.values():
        tap.format.snap = 256
    for n in range(1000):
        packet = world.packet("a", "b", True, src_port=7000, payload=bytes(80) + b"%5d" % n + bytes(400))
        sent = T0 + n * 5 * MS + world.random.randrange(5 * MS)
        world.send(sent, "a", "b", packet, world.random.randrange(20 * MS, 40 * MS), reach=2 - (n % 50 == 25))
    world.chatter(T0 - S, T0 + 9 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 1000, "lost": 20, "unknown": 0}


def test_k19_a_few_rewritten_packets_on_a_busy_lane_are_not_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(120_000):
        world.send(T0 + n * 200_000, "a", "b", world.packet("a", "b", proto=6, src_port=7000 + n % 50, seq=n))
    world.taps["b-h1"].rewrite = lambda packet: replace(
        packet, seq=packet.seq + 1002
    )  # With this shift, b samples none.
    for n in range(64):
        world.send(T0 + S + n // 16 * 6 * S + n * MS, "a", "b", world.packet("a", "b", proto=6))
    assert totals(analyze(world, tmp_path))["lost"] == 0
