"""Leaks that read as loss because what would show them is away or forgotten (journal/bugs/B16.md and B19.md)."""

import signal
import time

import pytest
from frames import plain
from harness import HarnessError, wait_for
from players import analyze, final_rows, stream_all
from taps import MS, S, T0, World
from test_faults import is_gone
from test_leaky_taps import SECONDS, by_chance, converse, feed, replay_without, soon, totals


def test_b19_a_leak_that_only_a_lesser_lane_shows_is_no_loss_while_that_lanes_site_is_away(start_cluster, tmp_path):
    """b's tap lacks one VLAN, whose hosts send only to d. The tap sees more go to c."""
    world = World({site: "h1" for site in "abcd"})
    world.chatter(T0 - S, T0 + (SECONDS + 4) * S)
    world.taps["b-h1"].wire = lambda packet: [] if "10.2.1." in f"{packet.src} {packet.dst}" else plain(packet)
    converse(world, "d")
    for n in range(1000 * SECONDS):
        world.send(T0 + n * MS, "b", "c")
    feed(world)
    if totals(analyze(world, tmp_path))["lost"] > 0:
        raise HarnessError("d's capture does not show the leak")
    assert replay_without("d-h1", world, start_cluster)["lost"] == 0


def leaking_through_an_outage(start, seconds, flows):
    """b's hand-off leaks all along. After 4 s the WAN is down, so nothing arrives that could show it."""
    world, keeps = World({site: "e1 h1" for site in "ab"}), by_chance(0.85)
    world.chatter(start - S, start + (seconds + 4) * S)
    world.taps["b-h1"].wire = lambda packet: plain(packet) if keeps(packet) else []
    for n in range(200 * seconds):
        for src, dst in "ab", "ba":
            packet = world.packet(src, dst, src_port=20000 + n % flows)
            world.send(start + n * 5 * MS, src, dst, packet, reach=4 if n < 800 else 2)
    return world


def lost_on_leaving_b(rows):
    return sum(row["lost"] for row in rows if (row["src_site"], row["segment"], row["flow"]) == ("b", "egress", None))


def test_b16_a_leak_that_only_flows_of_one_packet_show_stays_known_in_an_outage(tmp_path):
    assert lost_on_leaving_b(analyze(leaking_through_an_outage(T0, 14, flows=2800), tmp_path)) == 0


@pytest.mark.shows_by_chance
def test_b16_a_leak_stays_known_when_a_collector_restarts_in_an_outage(start_cluster):
    cluster = start_cluster(World({site: "e1 h1" for site in "ab"}).network(), 1)
    start = soon()
    streams = stream_all(cluster, leaking_through_an_outage(start, 24, flows=20))
    time.sleep(max(start + 14 * S - time.time_ns(), 0) / S)
    cluster.signal("c1", signal.SIGTERM)
    wait_for(lambda: is_gone(cluster, cluster.process("c1")["pid"]))
    cluster.run("c1")
    for stream in streams.values():
        stream.finish()
    assert lost_on_leaving_b(final_rows(cluster, start, start + 24 * S)) == 0
