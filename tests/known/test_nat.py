"""Open bugs across devices that rewrite packets, and under thinning. Each has a file in journal/bugs/."""

import struct
from dataclasses import replace

from players import analyze
from taps import MS, S, T0
from test_nat_loss import beside_a_hubs_like
from test_redirected import dead_beside_a_later_copy, through_hub_c
from translated import Translated, fates


def test_gleaner_1_a_hub_that_sends_the_same_data_hides_no_long_outage_of_a_lone_flow(tmp_path):
    assert fates(analyze(beside_a_hubs_like(1, has_ids=False, outage=1500), tmp_path))["lost"] == 1500


def test_mason_2_a_dead_flow_is_lost_beside_others_though_its_sender_gives_the_hub_the_same_bytes_later(tmp_path):
    assert fates(analyze(dead_beside_a_later_copy(through_hub_c()), tmp_path))["lost"] == 400


def test_chandler_8_a_dead_flow_is_lost_beside_others_though_a_hub_with_one_tap_sends_the_same_data(tmp_path):
    world = Translated(1, {"a": "h1", "b": "h1", "c": "h1"}, dict.fromkeys("ab", 'via = ["c"]'))
    way = ["a-h1", "c-h1", "c-h1", "b-h1"]
    for n in range(400):
        time, other = T0 + n * 20 * MS, world.packet("a", "b", src_port=6000)
        world.carry(time, *[(tap, other) for tap in way])
        dead = world.packet("a", "b", v6=True, src_port=20000, dst_port=514)
        world.carry(time, *[(tap, dead) for tap in way[:3]])
        world.carry(time + 200 * MS, ("c-h1", replace(dead, src=world.host("c", v6=True))))
    world.chatter(T0 - S, T0 + 12 * S)
    assert fates(analyze(world, tmp_path), dst_port=514)["lost"] == 400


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
