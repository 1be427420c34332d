"""Odd taps and traffic that once gave a wrong row in `analyze`, each with no loss and with real loss beside it."""

import json
from dataclasses import replace

import pytest
from frames import Packet, ethernet, fragments, ip, plain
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


@pytest.mark.parametrize("period, blind", [(300, 800), (300, 100), (100, 400)])
def test_a_bursty_tap_that_is_briefly_blind_makes_no_loss(tmp_path, period, blind):
    world = World({"a": "h1", "b": "h1"})
    for start in range(0, 18_000, period):
        for n in range(50):
            world.send(T0 + (start + n) * MS, "a", "b", reach=1 if (start, n) in ((3000, 49), (12_000, 0)) else 2)
    world.taps["b-h1"].blind = lambda time: 0 <= time - T0 - 9 * S < blind * MS
    assert totals(analyze(world, tmp_path))["lost"] == 2


def tunnelled(world, one_in_pieces, far_tap=lambda n, piece: "b-h1", later=US):
    """Datagrams of three fragments in a tunnel that cuts the first two again. Each `one_in_pieces`th loses a piece."""
    torn = 0
    for n in range(300 * world.one_in):
        time = T0 + n * 20 * MS // world.one_in
        inner = fragments(world.packet("a", "b", src_port=7000, payload=b"%3000d" % n, ip_id=n), 1480)
        wrapped = [Packet("10.1.255.1", "10.2.255.1", 4, payload=one, ip_id=3 * n + k) for k, one in enumerate(inner)]
        pieces = [
            (k, j, ethernet(one)) for k, outer in enumerate(wrapped) for j, one in enumerate(fragments(outer, 1000))
        ]
        lost = pieces[n // one_in_pieces % 5] if n % one_in_pieces == 1 else None
        torn += lost is not None
        world.taps["a-e1"].hear(time, [ethernet(one) for one in inner])
        for index, piece in enumerate(pieces):
            world.taps["a-h1"].hear(time + MS + index * US, [piece[2]])
            if piece is not lost:
                world.taps[far_tap(n, index)].hear(time + 21 * MS + piece[0] * 5 * US + piece[1] * later, [piece[2]])
        kept = [ethernet(one) for k, one in enumerate(inner) if lost is None or k != lost[0]]
        world.taps["b-e1"].hear(time + 22 * MS + max(later, 0), kept)
    world.chatter(T0 - S, T0 + 10 * S)
    return torn


@pytest.mark.parametrize("one_in, later", [(1, US), (1, -US), (1, 300 * MS), (1, -15 * MS), (16, US)])
def test_fragments_within_a_fragmented_tunnel_are_lost_only_where_they_vanish(tmp_path, one_in, later):
    world = World({"a": "e1 h1", "b": "e1 h1"}, one_in)
    torn = tunnelled(world, 6, later=later)
    rows = analyze(world, tmp_path)
    lost = {segment: totals(rows, segment)["lost"] for segment in ("egress", "wan", "ingress", "end_to_end")}
    assert lost["egress"] == lost["ingress"] == 0
    assert lost["wan"] == lost["end_to_end"] == pytest.approx(torn / one_in, abs=0 if one_in == 1 else 25)


def test_a_tunnels_packet_that_the_wan_tore_is_not_lost_again_in_ingress(tmp_path):
    world = World({"a": "h1", "b": "e1 h1"})
    for n in range(300):
        packet, time = world.packet("a", "b", src_port=7000, payload=b"%1400d" % n, ip_id=n), T0 + n * 20 * MS
        outer = Packet("10.1.255.1", "10.2.255.1", 4, payload=ip(packet), ip_id=n)
        pieces = [ethernet(piece) for piece in fragments(outer, 600)]
        world.taps["a-h1"].hear(time, pieces)
        world.taps["b-h1"].hear(time + 20 * MS, [piece for k, piece in enumerate(pieces) if k == 0 or k != n % 30])
        world.taps["b-e1"].hear(time + 21 * MS, [] if n % 30 in (1, 2, 3) else plain(packet))
    world.chatter(T0 - S, T0 + 10 * S)
    rows = analyze(world, tmp_path)
    assert [totals(rows, segment)["lost"] for segment in ("wan", "ingress", "end_to_end")] == [20, 10, 30]


def test_a_tunnels_pieces_that_take_another_handoff_are_not_lost(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1 h2"})
    tunnelled(world, 1, lambda n, piece: "b-h2" if piece == n % 10 else "b-h1")
    assert [row for row in analyze(world, tmp_path) if row["lost"]] == []


@pytest.mark.parametrize("declared", [False, True])
@pytest.mark.parametrize("off_by", [-S, 300 * MS, -3 * S, 3 * S, -9 * S, 25 * S])
def test_a_frame_stamped_far_from_its_neighbours_is_neither_timed_nor_lost(tmp_path, off_by, declared):
    world = World({"a": "h1", "b": "h1"})
    for each in world.taps.values():
        each.clock = each.clock if declared else ""
    world.taps["b-h1"].stamp = lambda time: time + off_by * (0 <= time - T0 - 14_500 * MS < 15 * MS)
    steady(world, 60, lose=lambda n: n % 50 == 25 and (n < 100 or n > 5500))
    rows = analyze(world, tmp_path)
    delays = [row["delay_us"] for row in rows if row["delay_us"] and row["delay_us"]["max"]]
    assert all(abs(delay[end] - 20_000) <= delay["error_bound"] + 1 for delay in delays for end in ("min", "max"))
    assert sum(delay["count"] for delay in delays if delay) > 11_000
    assert (totals(rows)["lost"], totals(rows, src="b")["lost"]) == (12, 0)


def bare(world, folder, names=("a-h1", "b-h1")):
    world.write(folder)
    done = sojourn("analyze", "--format", "jsonl", *(folder / f"{name}.pcap" for name in names))
    return list(map(json.loads, done.stdout.splitlines()))


def test_two_bare_captures_show_a_sender_whose_packets_were_all_lost(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world)
    for n in range(100):
        packet = replace(world.packet("a", "b", src_port=7000), src=world.host("a", number=77))
        world.send(T0 + n * 50 * MS + MS, "a", "b", packet, reach=1)
        # This host is answered, so b's capture merely leaves it out.
        asking = replace(world.packet("a", "b"), src=world.host("a", number=78))
        answer = replace(asking, src=asking.dst, dst=asking.src)
        world.taps["a-h1"].hear(T0 + n * 50 * MS + 2 * MS, plain(asking) + plain(answer))
    assert totals(bare(world, tmp_path)) == {"sent": 1100, "lost": 100, "unknown": 0}


@pytest.mark.parametrize("offset", [-3600 * S, -100 * MS, 3600 * S])
@pytest.mark.parametrize("names, src", [(("a-h1", "b-h1"), "a"), (("b-h1", "a-h1"), "b")])
def test_one_way_traffic_runs_the_way_that_its_hop_limits_fall(tmp_path, names, src, offset):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].stamp = lambda time: time + offset
    steady(world, lose=lambda n: n % 50 == 25, sources="a")
    assert totals(bare(world, tmp_path, names), src=src) == {"sent": 1000, "lost": 20, "unknown": 0}
