"""Real loss beside something that could excuse it, and the look-alikes that are no loss."""

import struct
from dataclasses import replace

import pytest
from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import beside, into_sd_wan, steady, totals
from test_one_way_disguises import lost_by_port


def for_a_while(world):
    return lambda tap, one: into_sd_wan(tap, one) if "-h" in tap and 2000 < world.serial < 3500 else one


def test_flows_that_take_a_public_tunnel_for_a_while_hide_no_loss_of_others(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1"})
    beside(world, for_a_while(world), False)
    assert lost_by_port(analyze(world, tmp_path), "wan") == {9000: 24}


def test_flows_that_only_the_far_handoff_lacks_for_a_while_are_not_lost_in_the_wan(tmp_path):
    """Some of their packets are then lost within the far site."""
    world = World({"a": "e1 h1", "b": "e1 h1"})
    for n in range(3000):
        world.taps["b-h1"].wire = (lambda packet: []) if n % 5 == 0 and 1000 < n < 1800 else plain
        world.send(T0 + n * 4 * MS, "a", "b", world.packet("a", "b", src_port=7000 + n % 5), reach=4 - (n % 50 == 0))
    world.chatter(T0 - S, T0 + 16 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def with_esp_that_ends_before_the_edge(gateway):
    """Other traffic goes through the edge to 10.2.0.9."""
    world = World({"a": "h1", "b": "e1 h1"})
    for n in range(1500):
        packet = Packet(world.host("a"), gateway, 50, payload=n.to_bytes(8, "big") + bytes(40))
        world.send(T0 + n * 20 * MS, "a", "b", packet, reach=2)
    steady(world, 30)
    return world


@pytest.mark.parametrize("gateway", ["10.2.7.1", "10.2.0.9"])
def test_one_way_esp_that_ends_before_the_edge_is_not_loss(tmp_path, gateway):
    """A firewall opens it in its own name, or in a host's, which then gets what it carried."""
    world = with_esp_that_ends_before_the_edge(gateway)
    for n in range(1500 * (gateway == world.host("b"))):
        world.taps["b-e1"].hear(T0 + (n * 20 + 21) * MS, plain(world.packet("a", "b", src_port=5000, dst_port=514)))
    assert totals(analyze(world, tmp_path), "ingress")["lost"] == 0


def test_one_way_esp_is_not_loss_though_the_edge_sees_other_packets_to_its_gateway(tmp_path):
    """It carries multicast, which leaves no stranger."""
    world = with_esp_that_ends_before_the_edge("10.2.0.9")
    for n in range(1500):
        world.taps["b-e1"].hear(T0 + (n * 20 + 21) * MS, plain(replace(world.packet("a", "b"), dst="239.1.1.1")))
    assert totals(analyze(world, tmp_path), "ingress")["lost"] == 0


def test_a_translated_call_of_the_sites_own_is_not_loss(tmp_path):
    """It passes two NATs, and its other half comes home past no tap."""
    world = World({"a": "e1", "b": "h1"})
    steady(world, 25)
    for n in range(1250):
        sent, rtp = T0 + n * 20 * MS + MS, struct.pack("!BBHII", 0x80, 0, n, 160 * n, 1) + bytes(160)
        own = Packet("10.1.0.50", "10.2.8.1", src_port=16384, dst_port=17002, payload=rtp)
        forth = replace(own, src="198.51.100.1", dst="203.0.113.9")
        back = replace(own, src=forth.dst, dst=forth.src, src_port=17002, dst_port=16384)
        world.taps["a-e1"].hear(sent, plain(own))
        world.taps["b-h1"].hear(sent + 20 * MS, plain(forth) + plain(back))
    assert totals(analyze(world, tmp_path))["lost"] == 0
