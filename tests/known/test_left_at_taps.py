"""What is left of fixed bugs at taps. Each name has a file in journal/bugs/."""

import socket

import pytest
from frames import Packet, plain
from harness import sojourn
from players import final_rows, stream_all
from taps import MS, S, T0, World
from test_disabled_units import passes
from test_leaky_taps import by_chance, converse, feed, soon, three_sites
from test_odd_captures import totals


def test_b47_while_settings_differ_a_missed_twin_delivers_no_lost_packet():
    assert passes("match_test", "B47")


def test_b85_a_lone_loss_that_release_0_6_spooled_is_found():
    assert passes("match_test", "B85")


@pytest.mark.shows_by_chance
def test_b20_a_short_loss_wait_misses_no_leak_that_analyze_allows_for(start_cluster):
    """b's tap leaks all along, but b sends nothing for 3 s. A collector that is behind waits for the notice."""
    start = soon()
    world, keeps = three_sites(start=start, seconds=5), by_chance(0.9)
    world.wait_ms = 500
    world.taps["b-h1"].wire = lambda packet: plain(packet) if keeps(packet) else []
    feed(world, start, 5)
    converse(world, "c", start + 3 * S, 2)
    cluster = start_cluster(world.network(), 1)
    for stream in stream_all(cluster, world).values():
        stream.finish()
    assert totals(final_rows(cluster, start + S, start + 5 * S))["lost"] == 0


def test_b87_reports_to_a_new_collector_hide_no_loss_on_a_quiet_sampled_lane(start_cluster, tmp_path):
    """The far probe has not heard of the collector, so only it lists the packets that go there."""
    with socket.create_server(("127.0.0.1", 0)) as link, socket.create_server(("127.0.0.1", 0)) as api:
        port, api_port = (one.getsockname()[1] for one in (link, api))
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(1000):
        world.send(T0 + n * 20 * MS, "a", "b", reach=2 - (n % 5 == 0))
        if n % 5 == 0:
            report = Packet("10.1.0.7", "127.0.0.1", 6, 40_000, port, b"report %8d" % n, seq=15 * n)
            world.send(T0 + n * 20 * MS + 3 * MS, "a", "b", report)
    world.chatter(T0 - S, T0 + 24 * S)
    world.write(tmp_path)
    cluster = start_cluster(world.network().replace('"10.2.0.0/16"', '"10.2.0.0/16", "127.0.0.0/8"'), 1)
    assert cluster.run("b-h1", "--read", tmp_path / "b-h1.pcap").wait(60) == 0
    command, address = list(cluster.process("c1")["command"]), f"127.0.0.1:{port}"
    own = {"--name": "c2", "--listen": address, "--api": f"127.0.0.1:{api_port}", "--data-dir": tmp_path / "c2"}
    for option, value in own.items():
        command[command.index(option) + 1] = value
    secrets, config = (command[command.index(option) + 1] for option in ("--secrets", "--config"))
    sojourn("certs", "--config", config, "--secrets", secrets, "--collector", f"c2={address}")
    cluster.spawn(command)
    sojourn("add-collector", f"c2={address}", "--dir", cluster.dir)
    assert cluster.run("a-h1", "--read", tmp_path / "a-h1.pcap").wait(60) == 0
    assert totals(final_rows(cluster, T0, T0 + 20 * S))["unknown"] == 0
