"""Open cases of false and hidden loss that captures with a known truth show. journal/index.md explains the names."""

import signal
import time
from dataclasses import replace

from frames import Packet, plain
from harness import sojourn
from players import analyze, final_rows
from taps import MS, S, T0, World
from test_odd_captures import ACROSS, beside, into_sd_wan, steady, totals, wrapped


def test_k100_a_subnet_that_moves_and_sends_no_answer_is_not_loss(tmp_path):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    steady(world)
    for n in range(1000):
        packet, sent = replace(world.packet("a", "b", src_port=7000), dst="10.2.8.1"), T0 + n * 10 * MS + MS
        world.taps["a-h1"].hear(sent, plain(packet))
        world.taps["b-h1" if n < 500 else "c-h1"].hear(sent + 20 * MS, plain(packet))
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_rematch_3_a_standby_that_sees_only_anothers_mirror_does_not_take_it_for_its_feed(tmp_path):
    world = World({"a": "h1 h2", "b": "h1 h2"})
    for n in range(1000):
        packet, sent = world.packet("a", "b"), T0 + n * 10 * MS
        world.send(sent, "a", "b", packet, reach=2 - (n % 50 == 25))
        world.send(sent + MS, "a", "b", Packet(*ACROSS, 47, payload=b"\0\0\x88\xbe" + plain(packet)[0]), via=1)
    world.chatter(T0 - S, T0 + 14 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 2000, "lost": 20, "unknown": 0}


def test_wires_8_flows_that_take_a_public_tunnel_for_a_while_hide_no_loss_of_others(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1"})

    def for_a_while(tap, packet):
        return into_sd_wan(tap, packet) if "-h" in tap and 2000 < world.serial < 3500 else packet

    beside(world, for_a_while, False)
    rows = [row for row in analyze(world, tmp_path) if row["flow"] and row["time"] < T0 // S + 13]
    assert sum(row["lost"] for row in rows if row["segment"] == "wan") == 24


def test_lanes_2_feeds_that_overlap_from_two_points_give_no_loss_beside_a_partner(tmp_path):
    world = World({"a": "h1", "b": "e1 e2"})
    mirror = wrapped("erspan 2", ("10.2.254.1", "10.2.254.2"))
    world.taps["b-e1"].wire = lambda one: plain(one) * (one.src_port % 2) + mirror(replace(one, ttl=one.ttl + 1))
    for n in range(1000):
        world.send(T0 + n * 10 * MS, "a", "b", world.packet("a", "b", src_port=7000 + n % 4))
    world.chatter(T0 - S, T0 + 14 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_lanes_10_a_thin_one_way_flow_through_a_full_proxy_is_not_loss(tmp_path):
    world = World({"a": "h1", "b": "e1 h1"})
    steady(world, 20)
    world.taps["b-e1"].rewrite = lambda packet: replace(packet, src="10.2.98.1", dst="10.2.97.1")
    for n in range(10):
        world.send(T0 + n * 2 * S + MS, "a", "b", world.packet("a", "b", src_port=40_000, dst_port=514))
    assert totals(analyze(world, tmp_path), "ingress")["lost"] == 0


def test_ledger_5_a_probe_that_lacks_a_third_sites_prefix_hides_no_loss(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    steady(world, lose=lambda n: n % 50 == 25)
    world.write(tmp_path)
    cluster = start_cluster(world.network(), 1)
    changed = tmp_path / "changed.toml"
    changed.write_text(world.network().replace('"10.3.0.0/16"', '"10.3.0.0/16", "10.33.0.0/16"'))
    sojourn("apply", "--config", changed, "--dir", cluster.dir)
    cluster.signal("c1", signal.SIGSTOP)
    probes = [cluster.run("a-h1", "--read", tmp_path / "a-h1.pcap")]
    time.sleep(8)
    cluster.signal("c1", signal.SIGCONT)
    probes += [cluster.run(name, "--read", tmp_path / f"{name}.pcap") for name in ("b-h1", "c-h1")]
    assert [probe.wait(60) for probe in probes] == [0, 0, 0]
    assert totals(final_rows(cluster, T0, T0 + 10 * S))["lost"] == 20


def test_taps_4_a_mirror_takes_over_from_a_plain_port_that_stops(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    mirror = wrapped("erspan 2", ("10.2.254.1", "10.2.254.2"))
    world.taps["b-h1"].wire = lambda packet: plain(packet) * (world.serial < 1000) + mirror(packet)
    for n in range(3000):
        world.send(T0 + n * 10 * MS, "a", "b", world.packet("a", "b", src_port=7000))
    assert totals(analyze(world, tmp_path))["unknown"] < 300


def test_taps_6_a_routers_own_flow_in_a_passing_mirror_hides_no_loss(tmp_path):
    world = World({"a": "h1", "b": "e1 h1"})
    mirror, edge = wrapped("erspan 2", ("10.2.254.1", "10.2.254.2")), world.taps["b-e1"]
    for n in range(1000):
        packet, sent = world.packet("a", "b", src_port=7000 + (n % 10 == 0)), T0 + n * 10 * MS
        world.send(sent, "a", "b", packet, reach=2)
        edge.hear(sent + 21 * MS, mirror(packet))
        edge.hear(sent + 23 * MS, plain(packet) * (n % 10 > 0 and n % 50 != 25))
    world.chatter(T0 - S, T0 + 14 * S)
    assert totals(analyze(world, tmp_path), "ingress")["lost"] >= 20


def test_taps_7_a_tunnel_on_a_conferencing_port_is_not_loss(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1"})
    beside(world, lambda tap, one: one if tap == "a-e1" else replace(into_sd_wan(tap, one), dst_port=3478), True)
    assert not any(row["lost"] for row in analyze(world, tmp_path) if row["flow"] and row["flow"]["dst_port"] == 514)


def test_taps_9_a_third_sites_few_packets_hide_no_loss_before_a_timeout(tmp_path):
    world, sent = World({"a": "h1", "b": "h1", "c": "h1"}), T0
    for burst in range(200):
        times_out = burst % 60 == 20
        for n in range(40):
            world.send(sent + n * 200_000, "a", "b", wan=50 * MS, reach=2 - (times_out and n >= 37))
            world.send(sent + n * 200_000 + 51 * MS, "b", "a", wan=50 * MS)
        if burst % 3 == 0:
            world.send(sent + 30 * MS, "c", "b")
        sent += (450 if times_out else 100) * MS
    assert totals(analyze(world, tmp_path))["lost"] == 9
