"""A device changes what selection hashes, on a busy path. Each tap then keeps other packets of a quiet server's."""

import struct
from dataclasses import replace

import pytest
from players import analyze
from taps import S, T0
from translated import Translated, fates


def with_new_ip_ids(world, n):
    packet = world.packet("a", "b", src_port=30000 + n % 10, dst_port=5000, ip_id=n + 1)
    return packet, replace(packet, ip_id=n + 9000)


def syns_with_new_headers(world, n):
    stamps = [b"\1\1\x08\x0a" + struct.pack("!II", n + shift, 0) for shift in (1, 777_777)]
    fields = {"flags": 2, "payload": b"", "seq": 99 * n, "tcp_options": stamps[0]}
    syn = world.packet("a", "b", v6=True, proto=6, src_port=30000 + n, dst_port=5000, **fields)
    return syn, replace(syn, src="fd00:1:9::1", seq=world.random.randrange(2**32), tcp_options=stamps[1])


def beside_a_busy_flow(edit, per_second, is_dropped=lambda n: False, first=0):
    world = Translated(16)
    world.background(20, 5000)
    for n in range(20 * per_second):
        near, far = edit(world, first + n)
        world.carry(T0 + n * S // per_second, *[("a-h1", near), ("b-h1", far)][: 2 - is_dropped(n)])
    return world


@pytest.mark.parametrize("edit, per_second, first", [(with_new_ip_ids, 10, 0), (syns_with_new_headers, 6, 3000)])
def test_what_arrives_edited_is_not_lost_once_its_server_has_had_a_stranger(tmp_path, edit, per_second, first):
    found = fates(analyze(beside_a_busy_flow(edit, per_second, first=first), tmp_path), dst_port=5000)
    assert found["unknown"] > 0 and found["lost"] == 0


@pytest.mark.parametrize("edit", [with_new_ip_ids, syns_with_new_headers])
def test_with_no_such_device_a_quiet_servers_loss_is_found(tmp_path, edit):
    world = beside_a_busy_flow(lambda world, n: edit(world, n)[:1] * 2, 10, lambda n: n % 3 == 0)
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["lost"] > 0 and found["unknown"] == 0
