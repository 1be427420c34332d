"""Open bugs across devices that rewrite packets, and under thinning. Each has a file in journal/bugs/."""

import struct
from dataclasses import replace

import pytest
from players import analyze
from taps import MS, S, T0, US
from test_close_packets import BURSTS, reordered
from test_nat_loss import beside_a_hubs_like
from test_redirected import dead_beside_a_later_copy, through_hub_c
from test_redrawn import beside_a_busy_flow, syns_with_new_headers, with_new_ip_ids
from translated import Translated, fates


@pytest.mark.parametrize("edit, per_second", [(with_new_ip_ids, 2), (syns_with_new_headers, 10)], ids=["b135", "b136"])
def test_an_edited_packet_is_not_lost_among_more_quiet_services_than_a_batch_traces(tmp_path, edit, per_second):
    world = beside_a_busy_flow(edit, per_second, other_services=60)
    assert fates(analyze(world, tmp_path), dst_port=5000)["lost"] == 0


def test_b135_an_edited_packet_is_not_lost_at_a_second_hand_off_that_carries_little(tmp_path):
    world = Translated(16, {"a": "h1 h2", "b": "h1 h2"})
    world.background(20, 5000)
    for n in range(40):
        world.carry(T0 + n * S // 2, *zip(("a-h2", "b-h2"), with_new_ip_ids(world, n)))
    assert fates(analyze(world, tmp_path), dst_port=5000)["lost"] == 0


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


def test_public_6_packets_that_arrive_in_one_microsecond_have_an_order(tmp_path):
    assert reordered(tmp_path, (0, 1, 2, 4, 3, 5, 6, 7), 107)[0] == BURSTS


def test_public_6_packets_that_leave_in_one_microsecond_under_different_dscps_have_an_order(tmp_path):
    world = Translated()
    for burst in range(BURSTS):
        time = T0 + burst * 20 * MS
        for n, dscp in enumerate((0, 46)):
            packet = world.packet("a", "b", src_port=5000, dscp=dscp)
            world.carry(time + n * 107, ("a-h1", packet))
            world.carry(time + 10 * MS - n * 5 * US, ("b-h1", packet))
    world.chatter(T0 - S, T0 + 6 * S)
    rows = [row for row in analyze(world, tmp_path) if not row["flow"] and row["segment"] == "wan"]
    assert sum(row["reordered"] for row in rows) == BURSTS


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


def test_b139_a_path_finds_the_loss_of_a_fast_flow_of_identical_packets_or_says_that_it_cannot(tmp_path):
    """The flow is a fifth of the path, and loses half."""
    world = Translated("auto", keys=dict.fromkeys("ab", "link_mbps = 10"))
    world.background(6, 2000)
    same = world.packet("a", "b", v6=True, src_port=7)
    for n in range(3000):
        world.send(T0 + n * 2 * MS, "a", "b", same, reach=1 + n % 2)
    rows = [row for row in analyze(world, tmp_path) if row["src_site"] == "a" and not row["flow"]]
    assert any(row["lost"] or row["unknown_because"] for row in rows)
