"""A thin flow's missing sample was lost, or came changed and was not sampled. The taps' specimens tell which."""

import random
from dataclasses import replace

import pytest
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals
from test_redrawn import syns_with_new_headers, syns_with_new_ports_too, with_new_ip_ids, zeros_with_new_ip_ids
from translated import Translated, fates


def thin_services(world):
    chance = random.Random(1)
    for n in range(50_000):
        flow = chance.randrange(3000)
        packet = world.packet("a", "b", src_port=40_000 + flow, dst_port=10_000 + flow, ip_id=1 + n)
        world.send(T0 + n * S // 5000, "a", "b", packet, reach=2 - (chance.random() < 0.03))
    world.chatter(T0 - S, T0 + 14 * S)
    return world


@pytest.mark.parametrize("one_in", [16, 64])
def test_loss_is_found_among_thousands_of_thin_udp_services(tmp_path, one_in):
    found = totals(analyze(thin_services(World({"a": "h1", "b": "h1"}, one_in=one_in)), tmp_path))
    assert found["lost"] > 10 and found["lost"] >= 99 * found["unknown"], found


def with_new_ids_and_ports(world, n):
    near, far = with_new_ip_ids(world, n)
    return near, replace(far, src_port=50000 + n % 10, dst_port=5001)


@pytest.mark.parametrize("edit", [with_new_ip_ids, with_new_ids_and_ports])
def test_a_flow_whose_ids_change_is_not_lost_among_them(tmp_path, edit):
    world = thin_services(Translated(16))
    for n in range(100):
        world.carry(T0 + n * S // 10, *zip(("a-h1", "b-h1"), edit(world, n)))
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["lost"] == 0 < found["unknown"]


def with_new_ids_and_address(world, n):
    near, far = with_new_ip_ids(world, n)
    return near, replace(far, src="198.51.1.1")


@pytest.mark.parametrize(
    "edit",
    [with_new_ip_ids, zeros_with_new_ip_ids, with_new_ids_and_address, syns_with_new_headers, syns_with_new_ports_too],
)
def test_an_edited_flow_is_not_lost_though_its_service_crosses_and_the_taps_counts_are_ragged(tmp_path, edit):
    world, chance = Translated(16), random.Random(1)
    like = edit(world, 0)[0]
    v6, busy_server = ":" in like.dst, "fd00:2:9::1" if ":" in like.dst else "10.2.9.1"
    for n in range(100_000):
        packet = world.packet("a", "b", v6=v6, proto=like.proto, src_port=6000, dst_port=5000)
        # Its other clients also connect too often for the service to be traced.
        packet = edit(world, 1000 + n // 20)[0] if v6 and n % 20 == 0 else packet
        world.send(T0 + n * MS // 5, "a", "b", replace(packet, dst=busy_server), wan=9 * MS + chance.randrange(2 * MS))
    for n in range(80):
        world.carry(T0 + n * S // 4, *zip(("a-h1", "b-h1"), edit(world, n)))
    world.chatter(T0 - S, T0 + 24 * S)
    found = fates(analyze(world, tmp_path), dst=like.dst)
    assert found["lost"] == 0 < found["unknown"]


@pytest.mark.parametrize("lengths, loss", [([1], 0.03), ([2], 0.03), ([1, 1, 6], 0.03), ([1, 1, 6], 0.3)])
@pytest.mark.parametrize("has_nat", [False, True])
def test_the_loss_of_a_busy_services_short_flows_is_found(tmp_path, lengths, loss, has_nat):
    world, chance = Translated(16), random.Random(1)
    ports = [10_000 + flow for flow in range(50_000) for _ in range(lengths[flow % len(lengths)])]
    for n in range(50_000):
        near = world.packet("a", "b", src_port=ports[n], dst_port=53, ip_id=1 + n)
        far = replace(near, src="198.51.1.1") if has_nat else near
        world.carry(T0 + n * S // 5000, *[("a-h1", near), ("b-h1", far)][: 2 - (chance.random() < loss)])
    world.chatter(T0 - S, T0 + 14 * S)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > 50 and found["lost"] >= 99 * found["unknown"], found
