"""Open bugs in what reports, incidents, metrics and `verify` can tell. journal/bugs has an entry for each number."""

import time
from dataclasses import replace

from harness import wait_for
from known_traffic import START
from players import final_rows, replay
from taps import MS, S, Tap, World
from test_lasting_incidents import ONE_PATH, finished_losses, play
from test_legs import WAY, Hub
from test_report import Traffic, apply, network_of


def watch_of(port, limit):
    return f'watch = [{{name = "w", dst_port = {port}}}]\n' + (f'sla = [{{watch = "w", {limit}}}]\n' if limit else "")


def watchs_line(cluster, end):
    return next(line for line in cluster.get("report", start=START, end=START + end)["lines"] if line["watch"])


def test_b66_one_packet_by_another_carrier_hides_no_breach(start_cluster):
    world = World({"north": "h1", "ops": "h1 h2"}, wait_ms=500)
    for tap in world.taps.values():
        tap.clock += '\ncarrier = "%s"' % ("Blue" if tap.name.endswith("1") else "Red")
    world.extra_settings = "[[sla]]\nmax_loss_percent = 1\n"
    world.chatter((START - 3) * S, (START + 63) * S)
    for tick in range(1200):
        world.send(START * S + tick * 50 * MS + MS, "north", "ops", reach=2 - (tick % 10 == 5), via=tick == 1100)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 60) * S)
    assert cluster.get("report", carrier="Blue", start=START, end=START + 60)["total"]["outcome"] == "breached"


def test_b66_a_changed_watch_is_breached_if_a_tenth_of_one_half_was_slow(start_cluster):
    limit = "max_p99_delay_ms = 30"
    cluster = start_cluster(network_of(ONE_PATH, watch_of(7001, limit)), 1)
    play(cluster, 0, 10, delay=lambda tick: 0.05 if tick % 10 == 0 else 0.02)
    apply(cluster, network_of(ONE_PATH, watch_of(7002, limit)))
    play(cluster, 70, 80)
    assert watchs_line(cluster, 120)["delay_outcome"] == "breached"


def test_b142_a_watch_that_got_its_threshold_after_a_change_of_flows_has_no_unknown_minute(start_cluster):
    cluster = start_cluster(network_of(ONE_PATH, watch_of(7001, "")), 1)
    play(cluster, 0, 10, lost=lambda tick: tick % 25 == 0)
    apply(cluster, network_of(ONE_PATH, watch_of(7002, "")))
    traffic = Traffic(ONE_PATH)
    for tick in range(2000, 2500):
        traffic.send("one", tick / 50 + 0.005, port=7002)
    traffic.play(cluster, 40, 50)
    apply(cluster, network_of(ONE_PATH, watch_of(7002, "max_loss_percent = 1")))
    wait_for(lambda: any(line["watch"] for line in cluster.get("report", start=START, end=START + 60)["lines"]))
    assert watchs_line(cluster, 60)["unknown"] == 0


def test_b65_an_incident_in_a_paths_first_3000_samples_stays_as_it_was(start_cluster):
    """It has no calm time to be held against, until later loss shows what is usual."""
    cluster = start_cluster(network_of(ONE_PATH, ""), 1)
    play(cluster, 0, 25, lost=lambda tick: 250 <= tick < 750 and tick % 20 == 0)
    before = wait_for(lambda: finished_losses(cluster))
    play(cluster, 60, 400, lost=lambda tick: tick % 30 == 0)
    time.sleep(2)  # A collector keeps its list for a second.
    assert finished_losses(cluster) == before


def test_delays_5_a_leg_that_slows_during_a_short_cut_is_an_incident(start_cluster):
    """The way by the hub takes 60 ms. The short cut takes 10 ms, and for 10 s Red adds 30 ms to that."""
    world = Hub()
    world.taps["ops-h2"] = Tap("ops-h2", "ops", "handoff")
    world.taps["ops-h2"].clock += '\ncarrier = "Red"'
    for tick in range(6000):
        second, now = tick // 50, START * S + tick * 20 * MS
        packet = world.packet("north", "ops", src_port=7000)
        way = list(zip(WAY, (0, 10, 1, 49)))
        if 60 <= second < 85:
            way = [(WAY[0], 0), ("ops-h2", 40 if 70 <= second < 80 else 10)]
        for hop, (name, delay_ms) in enumerate(way):
            now += delay_ms * MS
            world.taps[name].hear(now, world.taps[name].wire(replace(packet, ttl=63 - hop // 2)))
    world.chatter((START - 1) * S, (START + 125) * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 120) * S)
    assert cluster.get("incidents", kind="delay", start=START + 70, end=START + 80)["incidents"]
