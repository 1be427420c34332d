"""Real loss beside something that could excuse it, and the look-alikes that are no loss."""

import signal
import socket
import struct
import time
from dataclasses import replace

import pytest
from frames import Packet, plain
from harness import sojourn
from players import analyze, final_rows, replay
from taps import MS, S, T0, World
from test_odd_captures import beside, into_sd_wan, steady, totals
from test_one_way_disguises import lost_by_port


def test_a_probe_that_has_not_heard_of_a_new_collector_hides_no_loss(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world, lose=lambda n: n % 50 == 25)
    cluster = start_cluster(world.network().replace('"10.2.0.0/16"', '"10.2.0.0/16", "127.0.0.0/8"'), 1)
    with socket.create_server(("127.0.0.1", 0)) as link, socket.create_server(("127.0.0.1", 0)) as api:
        ports = [one.getsockname()[1] for one in (link, api)]
        # Only the outdated probe samples what goes to the new collector. Both do what goes to another of its ports.
        for n in range(200):
            packet = world.packet("a", "b", proto=6, src_port=65_000 + n % 2, dst_port=ports[n % 2])
            world.send(T0 + n * 40 * MS, "a", "b", replace(packet, dst="127.0.0.1"))
        world.write(tmp_path)
        assert cluster.run("a-h1", "--read", tmp_path / "a-h1.pcap").wait(60) == 0

    address, api_address = (f"127.0.0.1:{port}" for port in ports)
    command = list(cluster.process("c1")["command"])
    for option, value in {
        "--name": "c2",
        "--listen": address,
        "--api": api_address,
        "--data-dir": tmp_path / "c2",
    }.items():
        command[command.index(option) + 1] = value
    secrets, config = (command[command.index(option) + 1] for option in ("--secrets", "--config"))
    sojourn("certs", "--config", config, "--secrets", secrets, "--collector", f"c2={address}")
    cluster.spawn(command)
    sojourn("add-collector", f"c2={address}", "--dir", cluster.dir)

    assert cluster.run("b-h1", "--read", tmp_path / "b-h1.pcap").wait(60) == 0
    assert totals(final_rows(cluster, T0, T0 + 10 * S)) == {"sent": 1200, "lost": 20, "unknown": 100}


def beside_a_missed_apply(start_cluster, tmp_path, lose):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    steady(world, lose=lose)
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
    return totals(final_rows(cluster, T0, T0 + 10 * S))


def test_a_probe_that_lacks_a_third_sites_prefix_hides_no_loss(start_cluster, tmp_path):
    assert beside_a_missed_apply(start_cluster, tmp_path, lambda n: n % 50 == 25)["lost"] == 20


def beside_a_cut_lane(start_cluster, one_in, per_second):
    world = World({"a": "h1", "b": "h1", "c": "h1"}, one_in=one_in)
    for tap in world.taps.values():
        tap.format.snap = 124
    for n in range(10 * per_second):
        short = world.packet("a", "b", payload=b"%8d" % n)
        world.send(T0 + n * S // per_second, "a", "b", short, reach=2 - (n % 50 == 25))
    for n in range(1000):
        world.send(T0 + n * 10 * MS, "a", "c", world.packet("a", "c", True, payload=b"%900d" % n))
    world.chatter(T0 - S, T0 + 14 * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    rows = [row for row in final_rows(cluster, T0, T0 + 10 * S) if row["dst_site"] == "b"]
    return totals(rows)


def test_long_packets_on_one_lane_hide_no_loss_on_another(start_cluster):
    assert beside_a_cut_lane(start_cluster, one_in=1, per_second=100)["lost"] == 20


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


def with_one_way_esp(gateway, stops):
    """The edge gets none of the packets that `stops` picks. Other traffic goes to 10.2.0.9."""
    world = World({"a": "h1", "b": "e1 h1"})
    for n in range(1500):
        packet = Packet(world.host("a"), gateway, 50, payload=n.to_bytes(8, "big") + bytes(40))
        world.send(T0 + n * 20 * MS, "a", "b", packet, reach=3 - stops(n))
    steady(world, 30)
    return world


def test_a_long_outage_of_one_way_esp_to_a_host_behind_the_edge_is_loss(tmp_path):
    world = with_one_way_esp("10.2.0.9", lambda n: 200 <= n < 1450)
    assert totals(analyze(world, tmp_path), "ingress")["lost"] == 1250


@pytest.mark.parametrize("gateway", ["10.2.7.1", "10.2.0.9"])
def test_one_way_esp_that_ends_before_the_edge_is_not_loss(tmp_path, gateway):
    """A firewall opens it in its own name, or in a host's, which then gets what it carried."""
    world = with_one_way_esp(gateway, lambda n: True)
    for n in range(1500 * (gateway == world.host("b"))):
        world.taps["b-e1"].hear(T0 + (n * 20 + 21) * MS, plain(world.packet("a", "b", src_port=5000, dst_port=514)))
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
