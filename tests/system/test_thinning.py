"""Thinning gives no false loss across a NAT, and hides no flow's real loss."""

from dataclasses import replace

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, US
from translated import Translated, fates


def beside_a_busy_far_site():
    """The far probe has so many flows from a third site that it keeps under a sample a second of each."""
    world = Translated("auto", {"a": "h1", "b": "h1", "c": ""}, {"b": "link_mbps = 50"})
    for n in range(150_000):
        packet = world.packet("c", "b", src_port=1024 + world.random.randrange(3000))
        world.taps["b-h1"].hear(T0 + n * 100 * US, plain(packet))
        if n % 2:
            world.send(T0 + n * 100 * US, "a", "b", world.packet("a", "b", src_port=6000), wan=10 * MS)
    world.chatter(T0 - S, T0 + 19 * S)
    return world


@pytest.mark.parametrize("translated_flows", [1, 100])
def test_a_flow_that_the_far_probe_thins_under_a_name_that_no_pair_shows_is_not_lost(tmp_path, translated_flows):
    world = beside_a_busy_far_site()
    for n in range(37_500):
        time, flow = n * 400 * US, n % 100
        packet = world.packet("a", "b", src_port=30000 + flow, dst_port=5000)
        binding = (time + flow * 50 * MS) // (5 * S)
        public = replace(packet, src="198.51.1.1", src_port=2000 + 100 * binding + flow)
        world.carry(T0 + time, ("a-h1", packet), ("b-h1", public if flow < translated_flows else packet))
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["delivered"] > 0 and found["lost"] == 0


def test_a_scan_at_the_near_probe_makes_no_thinned_flow_through_a_nat_lost(tmp_path):
    world = beside_a_busy_far_site()
    world.keys["a"] = "link_mbps = 400"
    for n in range(120_000):
        scan = world.packet("a", "b", src_port=1024 + n % 60000, dst_port=1 + n // 60000)
        world.send(T0 + n * 125 * US, "a", "b", scan, reach=1)
    for n in range(37_500):
        packet = world.packet("a", "b", src_port=30000 + n % 100, dst_port=5000)
        packet = packet if n % 400 else replace(packet, src_port=29999)
        public = replace(packet, src="198.51.1.1", src_port=2000)
        world.carry(T0 + n * 400 * US, ("a-h1", packet), ("b-h1", packet if n % 400 else public))
    found = fates(analyze(world, tmp_path), dst_port=5000)
    assert found["delivered"] > 0 and found["lost"] == 0


def test_an_outage_of_thinned_flows_through_a_nat_is_loss(tmp_path):
    world = Translated("auto", keys={"a": "link_mbps = 10", "b": "link_mbps = 10"})
    for n in range(42_000):
        packet = world.packet("a", "b", src_port=6000 if n % 10 else 30000 + n // 10 % 500)
        way = [("a-h1", packet), ("b-h1", replace(packet, src="198.51.1.1"))]
        world.carry(T0 + n * S // 3000, *way[: 1 if 18_000 <= n < 30_000 else 2])
    world.chatter(T0 - S, T0 + 18 * S)
    rows = [row for row in analyze(world, tmp_path) if row["time"] - T0 // S in (7, 8)]
    assert set(fates(rows)) == {"lost"}


def test_a_dead_flow_is_lost_where_the_far_probe_thins_only_known_names(tmp_path):
    world = beside_a_busy_far_site()
    for n in range(250):
        world.send(T0 + 2 * S + n * 40 * MS, "a", "b", world.packet("a", "b", src_port=7000, dst_port=5000), reach=1)
    assert set(fates(analyze(world, tmp_path), dst_port=5000)) == {"lost"}


def test_segments_that_a_nats_helper_edits_are_not_lost_beside_thinned_flows(tmp_path):
    world = Translated("auto", keys={"a": "link_mbps = 10", "b": "link_mbps = 10"})
    for n in range(30_000):
        packet = world.packet("a", "b", src_port=30000 + n % 20)
        world.carry(T0 + n * 500 * US, ("a-h1", packet), ("b-h1", replace(packet, src="198.51.1.1")))
    for n in range(75):
        command = world.packet("a", "b", proto=6, src_port=40000, dst_port=21, seq=100 * n, ip_id=n + 1)
        public = replace(command, src="198.51.1.1", payload=b"PORT %d" % n if n % 5 == 2 else command.payload)
        world.carry(T0 + n * 200 * MS, ("a-h1", command), ("b-h1", public))
    world.chatter(T0 - S, T0 + 19 * S)
    found = fates(analyze(world, tmp_path), dst_port=21)
    assert (found["delivered"], found["lost"], found["unknown"]) == (60, 0, 15)
