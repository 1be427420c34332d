"""Open cases of false and hidden loss that captures with a known truth show. journal/bugs explains the names."""

import signal
import time

from frames import Packet
from harness import sojourn
from players import analyze, final_rows
from taps import MS, S, T0, World
from test_odd_captures import steady, totals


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


def test_taps_9_a_timeout_as_a_wait_ends_hides_no_loss(tmp_path):
    world, sent = World({"a": "h1", "b": "h1", "c": "h1"}), T0 + 950 * MS
    for burst in range(120):
        for n in range(40):
            world.send(sent + n * 200_000, "a", "b", wan=50 * MS, reach=2 - ((burst, n) == (50, 39)))
            world.send(sent + n * 200_000 + 51 * MS, "b", "a", wan=50 * MS)
        if burst % 3 == 0:
            world.send(sent + 30 * MS, "c", "b")
        sent += (450 if burst == 69 else 100) * MS
    assert totals(analyze(world, tmp_path))["lost"] == 1


def test_lanes_13_a_long_outage_of_one_way_esp_within_the_far_site_is_loss(tmp_path):
    world = World({"a": "h1", "b": "e1 h1"})
    for n in range(1500):
        packet = Packet(world.host("a"), world.host("b"), 50, payload=n.to_bytes(8, "big") + bytes(40))
        world.send(T0 + n * 20 * MS, "a", "b", packet, reach=2 if 200 <= n < 1450 else 3)
    steady(world, 30)
    assert totals(analyze(world, tmp_path), "ingress")["lost"] == 1250
