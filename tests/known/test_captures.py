"""Open bugs that `analyze` shows on captures with a known truth. journal/index.md explains the numbers."""

import json
from dataclasses import replace

from frames import Packet, carried, ethernet, fragments, ip, plain
from harness import sojourn
from players import analyze
from taps import MS, S, T0, US, World


def totals(rows, segment="wan", src="a"):
    own = [row for row in rows if (row["segment"], row["src_site"], row["flow"]) == (segment, src, None)]
    return {field: sum(row[field] for row in own) for field in ("sent", "lost", "unknown")}


def steady(world, seconds=10, lose=lambda n: False, sources="ab"):
    """100 packets a second from each source. Those from a that `lose` picks get no further than a's taps."""
    for n in range(100 * seconds):
        for src in sources:
            reach = len(world.stages(src)) if src == "a" and lose(n) else 4
            world.send(T0 + n * 10 * MS, src, "b" if src == "a" else "a", reach=reach)
    world.chatter(T0 - S, T0 + (seconds + 4) * S)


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


def test_k35_a_bursty_tap_that_is_blind_for_a_second_makes_no_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for burst in range(60):
        for n in range(50):
            world.send(T0 + burst * 300 * MS + n * MS, "a", "b")
    world.taps["b-h1"].blind = lambda time: 9 * S <= time - T0 < 9800 * MS
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_k36_a_thin_unknown_tunnel_among_much_other_udp_makes_no_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world, 3)
    noise = plain(Packet("10.2.0.1", "10.2.0.2", src_port=5000, dst_port=5001, payload=bytes(30)))
    for n in range(200_000):
        world.taps["b-h1"].hear(T0 + n * 25 * US, noise)
    for n in range(5):
        packet = world.packet("a", "b")
        wrapped = carried(("192.0.2.1", "192.0.2.2"), 17, bytes(12) + ethernet(ip(packet)), 7932)
        world.taps["a-h1"].hear(T0 + (n * 400 + 5) * MS, plain(packet))
        world.taps["b-h1"].hear(T0 + (n * 400 + 25) * MS, [ethernet(wrapped)])
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_k37_an_idle_standby_hides_no_loss(tmp_path):
    world = World({"a": "h1", "b": "h1 h2"})
    steady(world, lose=lambda n: n % 50 == 25)
    standby = world.taps["b-h2"]
    standby.frames = [standby.frames[0], standby.frames[-1]]
    assert totals(analyze(world, tmp_path))["lost"] == 20


def test_k38_two_bare_captures_show_a_flow_that_was_wholly_lost(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world)
    for n in range(100):
        packet = replace(world.packet("a", "b", src_port=7000), src=world.host("a", number=77))
        world.send(T0 + n * 50 * MS + MS, "a", "b", packet, reach=1)
    world.write(tmp_path)
    done = sojourn("analyze", "--format", "jsonl", tmp_path / "a-h1.pcap", tmp_path / "b-h1.pcap")
    assert totals(list(map(json.loads, done.stdout.splitlines())))["sent"] == 1100


def test_k62_a_flow_whose_packets_begin_alike_is_sampled_like_any(tmp_path):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(1600):
        world.send(T0 + n * 5 * MS, "a", "b", world.packet("a", "b", src_port=7, payload=bytes(90) + b"%5d" % n))
    world.chatter(T0 - S, T0 + 12 * S)
    assert 50 < totals(analyze(world, tmp_path))["sent"] < 200


def test_rows_5_fragments_within_a_fragmented_tunnel_are_lost_where_they_vanish(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world)
    for n in range(20):
        inner = fragments(world.packet("a", "b", src_port=7000, payload=bytes([n] * 2900), ip_id=n), 1480)
        wrapped = [
            Packet("10.1.255.1", "10.2.255.1", 4, payload=piece, ip_id=2 * n + k) for k, piece in enumerate(inner)
        ]
        frames = [[ethernet(piece) for piece in fragments(outer, 1000)] for outer in wrapped]
        world.taps["a-h1"].hear(T0 + n * 300 * MS + MS, frames[0] + frames[1])
        world.taps["b-h1"].hear(T0 + n * 300 * MS + 21 * MS, frames[0] + (frames[1] if n % 2 else []))
    assert totals(analyze(world, tmp_path))["lost"] == 10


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


def test_field_6_a_frame_stamped_far_from_its_neighbours_is_not_timed(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for tap in world.taps.values():
        tap.clock = ""
    world.taps["b-h1"].stamp = lambda time: time - S * (time % S < 3 * MS)
    steady(world)
    delays = [row["delay_us"] for row in analyze(world, tmp_path) if row["delay_us"] and row["delay_us"]["max"]]
    assert all(delay["max"] - delay["error_bound"] <= 20_001 for delay in delays)


def test_k24_a_twin_that_the_first_tap_missed_is_no_duplicate(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world)
    twin = world.packet("a", "b")
    for time in 3005 * MS, 3205 * MS:
        world.send(T0 + time, "a", "b", twin)
    world.taps["a-h1"].blind = lambda time: time == T0 + 3205 * MS
    assert sum(row["duplicates"] for row in analyze(world, tmp_path) if not row["flow"]) == 0
