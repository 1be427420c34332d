"""Devices between the taps that answer for themselves, and a NAT that one tap sees both sides of."""

import random
import struct
from dataclasses import replace

import pytest
from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, US, World
from test_cover_limits import answer_to, of_four_flows
from test_odd_captures import steady, totals
from test_odd_taps import analyze_bare, rows_of
from test_two_truths import by_a_relay
from translated import Translated, fates


@pytest.mark.parametrize("proto, port", [(17, 443), (6, 443), (6, 8443)])
@pytest.mark.parametrize("answerer", ["10.2.0.20", "10.2.0.21"], ids=["router", "neighbour"])
def test_polls_of_any_port_are_lost_only_if_the_router_before_the_last_tap_does_not_answer(
    tmp_path, proto, port, answerer
):
    """Every answer has the same bytes, so sampling passes over them all. Other hosts' web traffic crosses."""
    world = World({"a": "h1", "b": "e1"}, one_in=16)
    for n in range(25_000):
        packet = world.packet("a", "b", proto=proto, src_port=20_000 + n % 4, dst_port=port, ip_id=1 + n)
        world.send(T0 + n * MS // 6, "a", "b", packet)
        world.send(T0 + n * MS // 6, "b", "a", answer_to(packet))
    for n in range(160):
        poll = world.packet("a", "b", proto=proto, src_port=30_000 + n, dst_port=port, ip_id=1 + n)
        time, poll = T0 + S + n * 15 * MS, replace(poll, dst="10.2.0.20")
        world.send(time, "a", "b", poll, reach=1)
        answer = Packet(answerer, poll.src, proto, src_port=port, dst_port=poll.src_port, payload=b"up")
        world.taps["a-h1"].hear(time + 42 * MS, plain(answer))
    world.chatter(T0 - S, T0 + 8 * S)
    found = totals(analyze(world, tmp_path), "end_to_end")
    assert found["lost" if answerer == poll.dst else "unknown"] == 0 < found["lost"] + found["unknown"]


def test_a_thin_relayed_flow_that_loses_half_has_no_more_loss_than_it_had(tmp_path):
    world = World({"a": "e1", "b": "e1"})
    far = world.taps["b-e1"]
    for n in range(2000):
        world.send(T0 + n * 10 * MS, "a", "b", of_four_flows(world, n))
        world.send(T0 + n * 10 * MS, "b", "a")
    far.rewrite = by_a_relay
    for n in range(20):
        time = T0 + n * S + 505 * MS
        world.send(time, "a", "b", world.packet("a", "b", src_port=40_000, dst_port=514), reach=2 - n % 2)
        far.hear(time + 800 * MS, plain(Packet("10.2.7.1", "10.2.7.2", dst_port=514, payload=b"log %d" % n)))
    world.chatter(T0 - S, T0 + 24 * S)
    rows = [row for row in analyze(world, tmp_path) if row["time"] % 2 == T0 // S % 2]
    assert totals(rows)["lost"] == 0


@pytest.mark.parametrize(
    "per_second, is_dropped", [(0.25, lambda n: False), (4, lambda n: n % 5 < 2)], ids=["thin", "lossy"]
)
def test_a_relayed_flow_has_no_false_loss_beside_heavy_local_logging(tmp_path, per_second, is_dropped):
    world = World({"a": "e1", "b": "e1"})
    steady(world, 20)
    far = world.taps["b-e1"]
    far.rewrite = by_a_relay
    for n in range(int(20 * per_second)):
        packet = world.packet("a", "b", src_port=40_000 + is_dropped(n), dst_port=514)
        world.send(T0 + int(n * S / per_second) + 5 * MS, "a", "b", packet, reach=2 - is_dropped(n))
    for n in range(400):
        far.hear(T0 + n * 50 * MS, plain(Packet("10.2.7.1", "10.2.7.2", dst_port=514, payload=b"log %d" % n)))
    assert set(fates(analyze(world, tmp_path), "end_to_end", src_port=40_000)) == {"unknown", "inconclusive"}


def segment(flow, is_answer, tick, ip_id, data=b""):
    ends = (f"10.1.0.{20 + flow}", 40_000 + flow), ("10.2.0.5", 443)
    (src, src_port), (dst, dst_port) = ends[::-1] if is_answer else ends
    stamps = b"\1\1\x08\x0a" + struct.pack("!II", tick, 7)
    return Packet(src, dst, 6, src_port, dst_port, data, tcp_options=stamps, ip_id=1 + ip_id % 65_000)


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("delay", [300 * MS, 900 * MS])
def test_the_acks_that_a_tcp_proxy_sent_ahead_of_the_server_are_not_lost(tmp_path, one_in, delay):
    """Each end of a slow link has one. Clients upload for half a second in every four."""
    world, chance = Translated(one_in), random.Random(1)
    world.background(20)
    for flow in range(10):
        for n in range(60):
            time, data = T0 + (2 + n // 15 * 4) * S + n % 15 * 33 * MS + flow * MS, chance.randbytes(200)
            for tap, at, shift in (("a-h1", time, 0), ("b-h1", time + delay, 30_000)):
                tick, ip_id = (time - T0) // MS + shift, 100 * flow + n + shift
                world.carry(at, (tap, segment(flow, False, tick, ip_id, data)))
                world.carry(at + MS, (tap, segment(flow, True, tick + 9000, ip_id + 9000)))
    rows = analyze(world, tmp_path)
    for path in ("ab", "ba"):
        found = fates(rows, path=tuple(path), proto=6)
        assert found["lost"] == 0 < found["unknown"]


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("queue, ip_ids", [(20 * US, False), (5 * MS, True)], ids=["at-once", "queued"])
def test_a_packet_that_a_tap_sees_on_both_sides_of_a_nat_counts_once(tmp_path, one_in, queue, ip_ids):
    """As `tcpdump -i any` shows it on a host that masquerades its containers. Answers pass the other way."""
    found = []
    for sees_inside in (False, True):
        world = Translated(one_in)
        world.background(10)
        near, far = world.taps["a-h1"], world.taps["b-h1"]
        for n in range(2000):
            time, inner = T0 + n * 4 * MS, world.packet(
                "a", "b", src_port=40_000, dst_port=8125, ip_id=ip_ids * (n + 1)
            )
            outer = replace(inner, src="198.51.1.1", src_port=2000, ttl=63)
            near.hear(time, plain(inner) * sees_inside)
            near.hear(time + queue, plain(outer))
            if n % 30 > 0:
                far.hear(time + 20 * MS, plain(replace(outer, ttl=60)))
                far.hear(time + 21 * MS, plain(replace(answer_to(outer), ttl=64)))
                near.hear(time + 41 * MS, plain(replace(answer_to(outer), ttl=61)))
                near.hear(time + 41 * MS + queue, plain(replace(answer_to(inner), ttl=60)) * sees_inside)
        (tmp_path / str(sees_inside)).mkdir()
        rows = analyze(world, tmp_path / str(sees_inside))
        found.append((fates(rows, dst_port=8125), fates(rows, path=("b", "a"), src_port=8125)))
    assert found[0] == found[1] and set(found[1][0]) == {"delivered", "lost"}


def test_two_hosts_that_send_the_same_heartbeat_from_different_distances_are_no_nat(tmp_path):
    world = Translated()
    world.background(10)
    for n in range(8):
        for host in (0, 1):
            beat = Packet(f"10.1.0.{20 + host}", "10.2.0.5", 17, 4000, 4000, b"beat %d" % n, ttl=64 - host)
            world.send(T0 + n * S + host * 5 * MS, "a", "b", beat)
    rows = analyze(world, tmp_path)
    assert [fates(rows, src=f"10.1.0.{20 + host}") for host in (0, 1)] == [{"delivered": 8}] * 2


@pytest.mark.parametrize(
    "translation, name_at_b",
    [
        ({"src": "198.51.100.1", "src_port": 2000}, "198.51.100.1 > 10.2.0.5"),
        ({"dst": "10.9.0.5"}, "10.1.0.5 > 10.9.0.5"),
    ],
    ids=["source", "destination"],
)
def test_two_bare_captures_name_the_traffic_that_a_nat_between_them_renames(tmp_path, translation, name_at_b):
    world = World({"a": "h1", "b": "h1"})
    steady(world)
    for n in range(200):
        packet = replace(of_four_flows(world, n), src="10.1.0.5", dst="10.2.0.5")
        world.taps["a-h1"].hear(T0 + n * 20 * MS, plain(packet))
        world.taps["b-h1"].hear(T0 + n * 20 * MS + 20 * MS, plain(replace(packet, ttl=60, **translation)))
    done = analyze_bare(world, tmp_path)
    assert totals(rows_of(done)) == {"sent": 1000, "lost": 0, "unknown": 0}
    assert f"a NAT changes its addresses: 10.1.0.5 > 10.2.0.5 ({name_at_b} at b)" in done.stderr
