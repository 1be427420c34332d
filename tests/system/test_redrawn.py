"""A device changes what selection hashes, on a busy path. Each tap then keeps other packets of a quiet server's."""

import struct
from dataclasses import replace

import pytest
from players import analyze
from taps import MS, S, T0
from translated import Translated, fates


def with_new_ip_ids(world, n):
    packet = world.packet("a", "b", src_port=30000 + n % 10, dst_port=5000, ip_id=n + 1)
    return packet, replace(packet, ip_id=n + 9000)


def syns_with_new_headers(world, n):
    stamps = [b"\1\1\x08\x0a" + struct.pack("!II", n + shift, 0) for shift in (1, 777_777)]
    fields = {"flags": 2, "payload": b"", "seq": 99 * n, "tcp_options": stamps[0]}
    syn = world.packet("a", "b", v6=True, proto=6, src_port=30000 + n, dst_port=5000, **fields)
    return syn, replace(syn, src="fd00:1:9::1", seq=world.random.randrange(2**32), tcp_options=stamps[1])


def syns_of_one_flow_with_new_headers(world, n):
    return [replace(syn, src_port=30000) for syn in syns_with_new_headers(world, n)]


def heartbeats_with_no_ids(world, n):
    beat = world.packet("a", "b", src_port=30000, dst_port=5000, payload=b"alive", ip_id=n + 1)
    return beat, replace(beat, ip_id=0)


def busy_path(other_services=0):
    world = Translated(16)
    world.background(20, 5000)
    for n in range(20 * 4 * other_services):
        other = world.packet("a", "b", src_port=30000, dst_port=7000 + n % other_services)
        world.send(T0 + n * S // (4 * other_services), "a", "b", other)
    return world


def beside_a_busy_flow(edit, per_second, is_dropped=lambda n: False, first=0, other_services=0):
    world = busy_path(other_services)
    for n in range(20 * per_second):
        near, far = edit(world, first + n)
        world.carry(T0 + n * S // per_second, *[("a-h1", near), ("b-h1", far)][: 2 - is_dropped(n)])
    return world


@pytest.mark.parametrize(
    "edit, per_second",
    [
        (with_new_ip_ids, 2),
        (heartbeats_with_no_ids, 5),
        (syns_with_new_headers, 10),
        (syns_of_one_flow_with_new_headers, 5),
    ],
)
def test_an_edited_packet_is_not_lost_though_no_other_sample_of_its_servers_shows_the_device(
    tmp_path, edit, per_second
):
    found = fates(analyze(beside_a_busy_flow(edit, per_second), tmp_path), dst_port=5000)
    assert found["unknown"] > 0 and found["lost"] == 0


def zeros_with_new_ip_ids(world, n):
    return [replace(datagram, payload=bytes(32)) for datagram in with_new_ip_ids(world, n)]


def syns_with_new_ports_too(world, n):
    near, far = syns_with_new_headers(world, n)
    return near, replace(far, src_port=50000 + n)


@pytest.mark.parametrize("edit, per_second", [(zeros_with_new_ip_ids, 2), (syns_with_new_ports_too, 2)])
def test_an_edited_packet_is_not_lost_though_the_device_spares_nothing_of_it(tmp_path, edit, per_second):
    assert fates(analyze(beside_a_busy_flow(edit, per_second), tmp_path), dst_port=5000)["lost"] == 0


@pytest.mark.parametrize("edit, per_second", [(with_new_ip_ids, 2), (syns_with_new_headers, 10)])
def test_an_edited_packet_is_not_lost_among_more_quiet_services_than_a_batch_traces(tmp_path, edit, per_second):
    world = beside_a_busy_flow(edit, per_second, other_services=60)
    assert fates(analyze(world, tmp_path), dst_port=5000)["lost"] == 0


def test_an_edited_packet_is_not_lost_at_a_second_hand_off_that_carries_little(tmp_path):
    world = Translated(16, {"a": "h1 h2", "b": "h1 h2"})
    world.background(20, 5000)
    for n in range(40):
        world.carry(T0 + n * S // 2, *zip(("a-h2", "b-h2"), with_new_ip_ids(world, n)))
    assert fates(analyze(world, tmp_path), dst_port=5000)["lost"] == 0


@pytest.mark.parametrize("src, dst", ["ac", "cb", "ba"])
def test_an_edited_packet_is_not_lost_though_its_port_is_busy_on_another_path(tmp_path, src, dst):
    world = Translated(16, {"a": "h1", "b": "h1", "c": "h1"})
    world.background(20, 2000)
    for n in range(2000):
        world.send(T0 + n * 10 * MS, src, dst, world.packet(src, dst, src_port=30000, dst_port=5000))
    for n in range(160):
        world.carry(T0 + n * S // 8, *zip(("a-h1", "b-h1"), with_new_ip_ids(world, n)))
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["lost"] == 0 < found["unknown"]


def test_an_edited_packet_is_not_lost_on_a_slow_path(tmp_path):
    world = busy_path()
    for n in range(38):
        for tap, delay, packet in zip(("a-h1", "b-h1"), (0, 800 * MS), with_new_ip_ids(world, n)):
            world.carry(T0 + n * S // 2 + delay, (tap, packet))
    assert set(fates(analyze(world, tmp_path), dst_port=5000)) == {"unknown", "inconclusive"}


@pytest.mark.parametrize("edit, per_second, first", [(with_new_ip_ids, 10, 0), (syns_with_new_headers, 6, 3000)])
def test_what_arrives_edited_is_not_lost_once_its_server_has_had_a_stranger(tmp_path, edit, per_second, first):
    """The path has too many quiet services for a batch to trace them."""
    world = beside_a_busy_flow(edit, per_second, first=first, other_services=60)
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["unknown"] > 0 and found["lost"] == 0


@pytest.mark.parametrize("edit", [with_new_ip_ids, syns_with_new_headers])
def test_a_lost_packet_is_lost_though_its_repeat_arrives_unsampled(tmp_path, edit):
    """The service is at times too busy for traces. For a few seconds none of its datagrams that cross is sampled, and
    a lost one then has no control."""
    world = busy_path()
    for n in range(300):
        time, packet = T0 + n * 60 * MS, edit(world, n)[0]
        again = replace(packet, ip_id=n + 9000) if packet.ip_id else packet
        again = replace(again, tcp_options=edit(world, n + 9000)[0].tcp_options)
        world.carry(time, ("a-h1", packet))
        world.send(time + 200 * MS, "a", "b", replace(again, dscp=1))
    found = fates(analyze(world, tmp_path), dst_port=5000, dscp=0)
    assert found["delivered"] == 0 and found["lost"] > 10 and found["unknown"] <= (edit is with_new_ip_ids)


def test_a_lost_query_whose_repeat_takes_an_untapped_way_is_not_delivered(tmp_path):
    """A slow path with a device that changes IP IDs gives the same captures."""
    world = Translated()
    world.background(10)
    for n in range(8):
        for tap, delay, query in zip(("a-h1", "b-h1"), (0, S), with_new_ip_ids(world, n)):
            world.carry(T0 + n * S + delay, (tap, query))
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["unknown"] == 8


def test_queries_that_crossed_a_nat_hide_no_later_outage_of_their_server(tmp_path):
    world = Translated(4)
    world.background(20, 300)
    for n in range(2000):
        query = world.packet("a", "b", src_port=20000 + n, dst_port=53, ip_id=n + 1)
        world.carry(T0 + n * 10 * MS, *[("a-h1", query), ("b-h1", replace(query, src="198.51.1.1"))][: 1 + (n < 1000)])
    found = fates(analyze(world, tmp_path), dst_port=53)
    assert found["lost"] > 200 and found["unknown"] == 0


def test_a_few_strangers_hide_no_outage_of_their_servers_other_clients(tmp_path):
    world = busy_path()
    for n in range(10_000):
        world.carry(T0 + n * 2 * MS, ("a-h1", with_new_ip_ids(world, n)[0]))
        if n % 100 == 0:
            world.carry(T0 + n * 2 * MS, ("b-h1", replace(with_new_ip_ids(world, n)[0], src="10.1.5.20")))
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["lost"] > 20 * found["unknown"]


@pytest.mark.parametrize("edit", [with_new_ip_ids, syns_with_new_headers])
def test_with_no_such_device_a_quiet_servers_loss_is_found(tmp_path, edit):
    world = beside_a_busy_flow(lambda world, n: edit(world, n)[:1] * 2, 10, lambda n: n % 3 == 0)
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["lost"] > 0 and found["unknown"] == 0
