"""A leak gives no loss while what would show it is away: an absent site, or the packets that an outage stops."""

import signal
import time
from dataclasses import replace

import pytest
from frames import plain
from harness import HarnessError, wait_for
from players import analyze, final_rows, stream_all
from taps import MS, S, T0, World
from test_faults import is_gone
from test_leaky_taps import SECONDS, by_chance, converse, feed, replay_without, soon, totals


def test_a_leak_that_only_a_lesser_lane_shows_is_no_loss_while_that_lanes_site_is_away(start_cluster, tmp_path):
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


def feeding_b_beside(lose, answers=0, reach=2):
    """Four sound sites. b sends much to c, nothing to d, and so many packets a second to a."""
    world = World({site: "h1" for site in "abcd"})
    world.chatter(T0 - S, T0 + (SECONDS + 4) * S)
    converse(world, "c")
    for n in range(answers * SECONDS):
        world.send(T0 + n * S // answers, "b", "a", reach=reach)
    feed(world, lose=lose)
    return world


def test_a_subnet_that_dies_is_unknown_while_a_site_is_away_that_might_show_it_unmirrored(start_cluster, tmp_path):
    world = feeding_b_beside(lambda n: n % 2 == 1 and n % 8 != 7)
    assert totals(analyze(world, tmp_path))["lost"] == 75 * SECONDS
    found = replay_without("d-h1", world, start_cluster)
    assert (found["lost"], found["unknown"]) == (0, 75 * SECONDS)


@pytest.mark.parametrize("lose, lost", [(lambda n: n % 8 == 2, 25), (lambda n: True, 200)], ids=["a-host", "all"])
def test_two_truths_a_dead_host_or_lane_is_loss_though_an_absent_site_might_show_a_filter(start_cluster, lose, lost):
    """A filter that leaves out just those packets gives the captures that are present. Only d's could differ."""
    assert replay_without("d-h1", feeding_b_beside(lose), start_cluster)["lost"] == lost * SECONDS


def test_a_way_back_that_is_down_does_not_stand_in_for_an_absent_site(start_cluster):
    world, keeps = World({site: "h1" for site in "abc"}), by_chance(0.9)
    world.chatter(T0 - S, T0 + (SECONDS + 4) * S)
    world.taps["b-h1"].wire = lambda packet: plain(packet) if keeps(packet) else []
    for n in range(50 * SECONDS):
        world.send(T0 + n * 20 * MS, "b", "a", reach=1)
    converse(world, "c")
    feed(world)
    assert replay_without("c-h1", world, start_cluster)["lost"] == 0


def test_but_it_hides_no_loss_while_that_site_is_there(start_cluster):
    world = feeding_b_beside(lambda n: n % 10 == 5, answers=50, reach=1)
    found = replay_without("d-h1", world, start_cluster)
    assert (found["lost"], found["unknown"]) == (20 * SECONDS, 0)


def test_two_truths_a_lane_whose_few_answers_all_pass_finds_its_loss_while_a_site_is_away(start_cluster):
    """A leak that spares those answers gives the captures that are present. Only c's could differ."""
    found = replay_without("c-h1", feeding_b_beside(lambda n: n % 10 == 5, answers=1), start_cluster)
    assert (found["lost"], found["unknown"]) == (20 * SECONDS, 0)


def leaking_through_an_outage(start, seconds, flows, rate=200, up=4, hosts=1):
    """b's hand-off leaks all along. After `up` seconds the WAN is down, so nothing arrives that could show it."""
    world, keeps = World({site: "e1 h1" for site in "ab"}), by_chance(0.85)
    world.chatter(start - S, start + (seconds + 4) * S)
    world.taps["b-h1"].wire = lambda packet: plain(packet) if keeps(packet) else []
    for n in range(rate * seconds):
        for src, dst in "ab", "ba":
            packet = world.packet(src, dst, src_port=20000 + n % flows)
            packet = replace(packet, src=world.host(src, number=1 + n % hosts))
            world.send(start + n * S // rate, src, dst, packet, reach=4 if n < up * rate else 2)
    return world


def lost_on_leaving_b(rows):
    return sum(row["lost"] for row in rows if (row["src_site"], row["segment"], row["flow"]) == ("b", "egress", None))


@pytest.mark.parametrize("hosts", [1, 2800])
def test_a_leak_that_only_flows_of_one_packet_show_stays_known_in_an_outage(tmp_path, hosts):
    assert lost_on_leaving_b(analyze(leaking_through_an_outage(T0, 14, flows=2800, hosts=hosts), tmp_path)) == 0


def test_so_does_one_on_a_quiet_lane(tmp_path):
    rows = analyze(leaking_through_an_outage(T0, 100, flows=2, rate=5, up=20), tmp_path)
    assert lost_on_leaving_b(row for row in rows if row["time"] >= T0 // S + 20) == 0


def test_another_lane_clears_a_mended_tap_whose_first_lane_stays_down(tmp_path):
    """The leak and the lane to a end after 4 s. The lane to c begins after 10 s, and loses a tenth within b."""
    world, keeps = World({site: "e1 h1" for site in "abc"}), by_chance(0.85)
    world.chatter(T0 - S, T0 + 24 * S)
    for n in range(4000):
        world.taps["b-h1"].wire = lambda packet, n=n: plain(packet) if n >= 800 or keeps(packet) else []
        world.send(T0 + n * 5 * MS, "b", "a", world.packet("b", "a", src_port=20000), reach=4 if n < 800 else 2)
        if n >= 2000:
            world.send(T0 + n * 5 * MS, "b", "c", world.packet("b", "c", src_port=20000), reach=4 if n % 10 else 1)
    assert lost_on_leaving_b(analyze(world, tmp_path)) == 200


def test_a_leak_stays_known_when_a_collector_restarts_in_an_outage(start_cluster):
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
