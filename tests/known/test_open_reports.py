"""Open bugs in what reports, incidents, metrics and `verify` can tell. journal/bugs has an entry for each number."""

from harness import wait_for
from known_traffic import START
from players import final_rows, replay
from taps import MS, S, World
from test_lasting_incidents import ONE_PATH, play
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
