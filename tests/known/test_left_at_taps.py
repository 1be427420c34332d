"""What is left of fixed bugs at taps. Each name has a file in journal/bugs/."""

import socket

from frames import Packet
from harness import sojourn
from players import final_rows
from taps import MS, S, T0, World
from test_disabled_units import passes
from test_odd_captures import totals


def test_b85_a_lone_loss_that_release_0_6_spooled_is_found():
    assert passes("match_test", "B85")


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
