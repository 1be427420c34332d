"""Probes that hear nothing from the cluster for a while."""

import socket

from harness import sojourn
from players import final_rows
from taps import S, T0, World
from test_odd_captures import steady, totals


def test_a_probe_that_has_not_heard_of_a_new_collector_hides_no_loss(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world, lose=lambda n: n % 50 == 25)
    world.write(tmp_path)
    cluster = start_cluster(world.network().replace('"10.2.0.0/16"', '"10.2.0.0/16", "127.0.0.0/8"'), 1)
    assert cluster.run("a-h1", "--read", tmp_path / "a-h1.pcap").wait(60) == 0

    with socket.create_server(("127.0.0.1", 0)) as link, socket.create_server(("127.0.0.1", 0)) as api:
        address, api_address = (f"127.0.0.1:{one.getsockname()[1]}" for one in (link, api))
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
    assert totals(final_rows(cluster, T0, T0 + 10 * S))["lost"] == 20
