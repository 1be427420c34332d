"""Open bugs across devices that rewrite packets, and under thinning. Each has a file in journal/bugs/."""

import struct
from dataclasses import replace

from players import analyze
from taps import MS, T0
from translated import Translated, fates


def test_b135_a_quiet_flow_that_gets_new_ip_ids_on_a_busy_path_is_not_lost(tmp_path):
    world = Translated(16)
    world.background(20, 5000)
    for n in range(200):
        packet = world.packet("a", "b", src_port=30000 + n % 10, dst_port=5000, ip_id=n + 1)
        world.carry(T0 + n * 100 * MS, ("a-h1", packet), ("b-h1", replace(packet, ip_id=n + 9000)))
    assert fates(analyze(world, tmp_path), dst_port=5000)["lost"] == 0


def test_b136_ipv6_syns_that_get_new_addresses_numbers_and_timestamps_are_not_lost(tmp_path):
    world = Translated(16)
    world.background(20, 5000)
    for n in range(100):
        stamps = [b"\1\1\x08\x0a" + struct.pack("!II", n + shift, 0) for shift in (1, 777_777)]
        syn = world.packet("a", "b", v6=True, proto=6, flags=2, payload=b"", seq=99 * n, tcp_options=stamps[0])
        edited = replace(syn, src="fd00:1:9::1", seq=world.random.randrange(2**32), tcp_options=stamps[1])
        world.carry(T0 + n * 200 * MS, ("a-h1", syn), ("b-h1", edited))
    assert fates(analyze(world, tmp_path), proto=6)["lost"] == 0


def test_b145_loss_before_a_udp_proxy_in_the_far_site_is_found_under_sampling(tmp_path):
    world = Translated(16)
    world.background(10)
    for n in range(10_000):
        packet = world.packet("a", "b", src_port=30000, dst_port=5000, ip_id=n + 1)
        proxied = replace(packet, src=packet.dst, dst=world.host("b", number=77), ip_id=n + 20_000)
        world.carry(T0 + n * MS, *[("a-h1", packet), ("b-h1", proxied)][: 2 if n % 10 else 1])
    assert fates(analyze(world, tmp_path), dst_port=5000)["lost"] > 30


def test_b88_bursts_of_ipv6_acks_are_delivered_across_a_firewall_that_renumbers(tmp_path):
    world = Translated()
    world.background(4)
    for n in range(800):
        stamps = b"\1\1\x08\x0a" + struct.pack("!II", n // 8, 0)
        ack = world.packet("a", "b", v6=True, proto=6, src_port=30000, payload=b"", ack=1428 * n, tcp_options=stamps)
        world.carry(T0 + n // 8 * 40 * MS + n % 8 * MS // 10, ("a-h1", ack), ("b-h1", replace(ack, ack=ack.ack + 7)))
    assert fates(analyze(world, tmp_path), proto=6)["delivered"] == 800
