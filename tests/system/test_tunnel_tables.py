"""A [[tunnel]] in the network file is the same as its outer addresses among its sites' prefixes."""

import time
from random import Random

import pytest
from frames import Packet
from harness import sojourn
from players import analyze, final_rows, stream_all
from taps import MS, S, T0, World
from test_odd_captures import totals

GATEWAYS = {"a": "198.51.100.7", "b": "203.0.113.2"}
TABLE = '[[tunnel]]\nsites = ["b", "a"]\nouter = ["203.0.113.0/29", "198.51.100.7"]\n'


def wireguard_between_gateways(start=T0, seconds=10):
    """Each direction has 100 data messages a second, and loses 2% of them."""
    world, cipher = World({"a": "h1", "b": "h1"}), Random(1)
    for n in range(100 * seconds):
        for src, dst in ("ab", "ba"):
            message = b"\4\0\0\0" + src.encode() * 4 + n.to_bytes(8, "little") + cipher.randbytes(112)
            packet = Packet(GATEWAYS[src], GATEWAYS[dst], 17, 51820, 51820, message, ip_id=n)
            world.send(start + n * 10 * MS + MS, src, dst, packet, reach=2 - (n % 50 == 25))
    world.chatter(start - 3 * S, start + (seconds + 4) * S)
    return world


@pytest.mark.parametrize("circuit", ["", 'circuit = "violet-1"\n'], ids=["no-circuit", "on-a-circuit"])
def test_it_gives_the_rows_that_prefixes_give(tmp_path, circuit):
    world = wireguard_between_gateways()
    for tap in world.taps.values():
        tap.clock += "\n" + circuit
    bare = world.network()
    listed = bare.replace('"fd00:1::/32"', '"fd00:1::/32", "198.51.100.7"')
    world.network = lambda: listed.replace('"fd00:2::/32"', '"fd00:2::/32", "203.0.113.0/29"')
    by_prefixes = analyze(world, tmp_path)
    assert totals(by_prefixes) == totals(by_prefixes, src="b") == {"sent": 1000, "lost": 20, "unknown": 0}
    world.network = lambda: bare + TABLE + circuit
    assert analyze(world, tmp_path) == by_prefixes


def test_analyze_offers_the_table_until_it_is_there(tmp_path):
    world = wireguard_between_gateways()
    for n in range(1000):
        world.send(T0 + n * 10 * MS, "a", "b")
    warnings = sojourn("analyze", *world.write(tmp_path)).stderr
    assert "198.51.100.7 and 203.0.113.2" in warnings and "add a [[tunnel]]" in warnings
    world.extra_settings += TABLE
    assert sojourn("analyze", *world.write(tmp_path)).stderr == ""


def test_running_probes_measure_a_tunnel_once_it_is_applied(start_cluster):
    start = (time.time_ns() // S + 8) * S
    world = wireguard_between_gateways(start, seconds=24)
    cluster = start_cluster(world.network(), 1)
    streams = stream_all(cluster, world)
    time.sleep(max(0, (start + 2 * S - time.time_ns()) / S))
    cluster.config.write_text(world.network() + TABLE)
    sojourn("apply", "--dir", cluster.dir, "--config", cluster.config)
    for stream in streams.values():
        stream.finish()
    rows = final_rows(cluster, start, start + 24 * S)
    assert min(row["time"] for row in rows) >= start // S + 2
    last = [row for row in rows if row["time"] >= start // S + 20]
    assert totals(last) == totals(last, src="b") == {"sent": 400, "lost": 8, "unknown": 0}
    paths = [row for row in rows if row["flow"] is None and row["segment"] == "wan"]
    assert all(row["lost"] <= 2 for row in paths)
