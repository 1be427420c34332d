"""A report calls neither silence nor an unfinished period what it is not."""

import json
import time

from harness import sojourn, wait_for
from known_traffic import START
from players import final_rows, replay, stream_all
from taps import MS, S, World

WATCHED = '[[watch]]\nname = "downlink"\ndst_port = 5600\n[[sla]]\nwatch = "downlink"\nmin_availability_percent = 90\n'


def downlinks_line(start_cluster, sends, is_lost=lambda second: False):
    """Other traffic goes on throughout the 60 s."""
    world = World({"east": "h1", "ops": "h1"}, wait_ms=500)
    world.extra_settings = WATCHED
    for tick in range(600):
        now, second = START * S + tick * 100 * MS + MS, tick // 10
        world.send(now, "east", "ops")
        if sends(second):
            world.send(now, "east", "ops", world.packet("east", "ops", dst_port=5600), reach=2 - is_lost(second))
    world.chatter((START - 3) * S, (START + 63) * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 60) * S)
    report = cluster.get("report", start=START, end=START + 60)
    sojourn("verify", "-", "--dir", cluster.dir, input=json.dumps(report))
    return next(line for line in report["lines"] if line["watch"])


def test_a_downlink_that_stops_is_neither_active_nor_available(start_cluster):
    line = downlinks_line(start_cluster, lambda second: second not in range(20, 45))
    assert (line["active_seconds"], line["silent_seconds"], line["unavailable_seconds"]) == (35, 25, 0)


def test_silence_in_an_outage_stays_down(start_cluster):
    line = downlinks_line(start_cluster, lambda second: second not in range(22, 40), range(20, 42).__contains__)
    assert (line["unavailable_seconds"], line["silent_seconds"], line["outcome"]) == (22, 0, "breached")


def test_the_silence_between_polls_makes_no_breach_of_a_short_outage(start_cluster):
    """The path was down for 1 s of the 60, which is 1 of the 7 with traffic."""
    line = downlinks_line(start_cluster, lambda second: second % 10 == 0 or second == 31, lambda second: second == 30)
    assert line["availability_low_percent"] < 90 and line["outcome"] == "inconclusive"


def test_verify_says_that_a_period_is_unfinished(start_cluster):
    world, start = World({"east": "h1", "ops": "h1"}, wait_ms=500), int(time.time())
    cluster = start_cluster(world.network(), 1)
    for tick in range(600):
        world.send(start * S + tick * 100 * MS, "east", "ops")
    world.chatter(start * S, (start + 60) * S)
    stream_all(cluster, world)
    wait_for(lambda: cluster.rows(state="final"))
    report = cluster.get("report", start=start, end=start + 3600)
    time.sleep(3)
    refusal = sojourn("verify", "-", "--dir", cluster.dir, input=json.dumps(report), check=False)
    assert refusal.returncode == 1 and "its period is unfinished" in refusal.stderr
    assert "do not match" not in refusal.stderr and refusal.stdout == ""
