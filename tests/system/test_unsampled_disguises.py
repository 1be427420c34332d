"""Packets that reach the far tap in a form that leaves no stranger, with no loss and with real loss beside them."""

import random
from dataclasses import replace
from pathlib import Path

import pytest
from frames import plain
from harness import sojourn
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals


def with_merges(world, count, is_merged, is_lost=lambda n: False, gap=10 * MS):
    """Pairs of segments of 200 bytes, beside a flow of full ones. The far tap sees some pairs as one frame."""
    for n in range(count):
        first, second = (
            world.packet("a", "b", proto=6, src_port=7000, seq=400 * n + 200 * half, payload=bytes([half] * 200))
            for half in (0, 1)
        )
        arrivals = [replace(first, payload=first.payload + second.payload)] if is_merged(n) else [first, second]
        world.taps["a-h1"].hear(T0 + n * gap, plain(first) + plain(second))
        world.taps["b-h1"].hear(T0 + n * gap + 20 * MS, [plain(one)[0] for one in arrivals[is_lost(n) :]])
        if n % 10 == 0:
            full = world.packet("a", "b", proto=6, src_port=7001, seq=1460 * n, payload=bytes(1460))
            world.send(T0 + n * gap + gap // 2, "a", "b", full)
    world.chatter(T0 - S, T0 + count * gap + 4 * S)


def with_rare_rewriting(world, wan=lambda: 20 * MS, is_lost=lambda n: False):
    """5,000 packets a second. A firewall shifts the sequence numbers of 64 more."""
    for n in range(120_000):
        packet = world.packet("a", "b", proto=6, src_port=7000 + n % 50, seq=n)
        world.send(T0 + n * 200_000, "a", "b", packet, wan(), reach=2 - is_lost(n))
    world.taps["b-h1"].rewrite = lambda packet: replace(packet, seq=packet.seq + 1002)
    for n in range(64):
        world.send(T0 + S + n // 16 * 6 * S + n * MS, "a", "b", world.packet("a", "b", proto=6), wan())


def test_small_segments_that_the_far_tap_sees_merged_are_not_lost(tmp_path):
    """It merges for the first 4 s, and the WAN loses after 10 s."""
    world = World({"a": "h1", "b": "h1"})
    with_merges(world, 1400, lambda n: n % 50 == 25 and n < 400, lambda n: n % 50 == 25 and n > 1000)
    assert totals(analyze(world, tmp_path)) == {"sent": 2940, "lost": 8, "unknown": 8}


@pytest.mark.parametrize("loses", [False, True])
def test_a_few_rewritten_packets_on_a_busy_lane_are_not_loss(tmp_path, loses):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    with_rare_rewriting(world, is_lost=lambda n: loses and n % 100 == 50 and n // 5000 in (4, 10, 16))
    rows = [row for row in analyze(world, tmp_path) if row["flow"] and row["segment"] == "wan"]
    rewritten = [row for row in rows if row["flow"]["src_port"] >= 7050]
    assert rewritten and all(row["delivered"] == row["sent"] for row in rewritten)
    assert sum(row["unknown"] for row in rows if row not in rewritten and row["time"] < T0 // S + 21) == 0
    assert any(row["lost"] for row in rows) == loses


def test_a_few_rewritten_packets_on_a_busy_lane_that_reorders_are_not_loss(tmp_path):
    """The WAN loses between two rewrites, and each lost packet is all that there is of its flow."""
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(100):
        world.send(T0 + 10_300 * MS + n * 4 * MS, "a", "b", world.packet("a", "b", proto=6, src_port=n + 1), reach=1)
    with_rare_rewriting(world, wan=lambda: world.random.randrange(20 * MS, 25 * MS))
    all_rows = analyze(world, tmp_path)
    rows = [row for row in all_rows if row["flow"] and row["segment"] == "wan"]
    rewritten = [row for row in rows if row["flow"]["src_port"] >= 7050]
    lost = [row for row in rows if row["flow"]["src_port"] <= 100]
    assert rewritten and all(row["delivered"] == row["sent"] for row in rewritten)
    assert lost and all(row["lost"] == row["sent"] for row in lost)
    assert totals(all_rows)["lost"] == sum(row["sent"] for row in lost)


def test_a_few_rewritten_packets_on_a_busy_lane_that_reorders_heavily_are_not_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    with_rare_rewriting(world, wan=lambda: world.random.randrange(20 * MS, 60 * MS))
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_a_lone_loss_on_a_busy_lane_that_reorders_is_found(tmp_path):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    candidates = {port: world.packet("a", "b", src_port=port) for port in range(1000, 1200)}
    for port, packet in candidates.items():
        world.send(T0 + port * MS, "a", "b", packet)
    sampled = sorted({row["flow"]["src_port"] for row in analyze(world, tmp_path) if row["flow"]})[:5]
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(95_000):
        packet = world.packet("a", "b", src_port=7000 + n % 50)
        world.send(T0 + n * 200_000, "a", "b", packet, world.random.randrange(20 * MS, 25 * MS))
    for n, port in enumerate(sampled, 1):
        world.send(T0 + 3 * n * S, "a", "b", candidates[port], reach=1)
    assert totals(analyze(world, tmp_path))["lost"] == 5


def test_no_loss_is_hidden_on_lanes_as_busy_as_the_reference_loads():
    sojourn("scenarios", Path(__file__).with_name("reference_lanes.toml"), "--seed", 20, "--seeds", 1, "--one-in", 16)


def test_a_stray_a_second_beside_bursts_does_not_hide_a_dead_server(tmp_path):
    """The bursts leave the near probe room for fewer witnesses in some slots. The server is cut off after 6 s."""
    world, chance = World({"a": "h1", "b": "h1"}, 16, seed=1), random.Random(1)

    def times(count):
        return [T0 + chance.randrange(30 * S) for _ in range(count)]

    for n, at in enumerate(times(900)):
        world.send(at, "a", "b", world.packet("a", "b", src_port=7000 + n % 10))
        world.send(at + 30 * MS, "b", "a", world.packet("b", "a", src_port=9000, dst_port=7000 + n % 10))
    for n in range(15_000):
        world.send(T0 + n // 1500 * 3 * S + n % 1500 * 50_000, "a", "b", world.packet("a", "b", src_port=7000))
    for n, at in enumerate(times(1800)):
        packet = replace(world.packet("a", "b", src_port=40000 + n, dst_port=514), dst="10.2.8.1")
        world.send(at, "a", "b", packet, reach=2 - (at >= T0 + 6 * S))
    for n, at in enumerate(times(30)):
        reset = world.packet("a", "b", proto=6, src_port=2000 + n, dst_port=80, seq=n, flags=4, payload=b"")
        world.taps["b-h1"].hear(at, plain(reset))
    world.chatter(T0 - S, T0 + 34 * S)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > 0.8 * (found["lost"] + found["unknown"]) > 50


def test_a_firewalls_resets_hide_no_loss_of_short_flows_the_other_way(tmp_path):
    """Flows have three packets each way, and the WAN loses one in 20. A reset comes in b's name every 2 s."""
    world = World({"a": "h1", "b": "h1"})
    for n in range(600):
        time, port, is_lost = T0 + n * 50 * MS, 2000 + n // 3, n % 20 == 10
        world.send(time, "a", "b", world.packet("a", "b", proto=6, src_port=port, seq=n), reach=2 - is_lost)
        world.send(time + 25 * MS, "b", "a", world.packet("b", "a", proto=6, src_port=443, dst_port=port, seq=n))
        if n % 40 == 0:
            reset = world.packet("b", "a", proto=6, src_port=80, dst_port=9000 + n, seq=n, flags=4, payload=b"")
            world.taps["a-h1"].hear(time, plain(reset))
    world.chatter(T0 - S, T0 + 34 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 600, "lost": 30, "unknown": 0}
