"""A list of incidents names the paths on which it may have missed one."""

from dataclasses import replace

from known_traffic import START
from players import final_rows, replay
from taps import MS, S, Tap, World
from test_legs import WAY, Hub


def test_a_thin_path_is_named_and_a_busy_one_is_not(start_cluster):
    world = World({site: "h1" for site in "abc"})
    for tick in range(30 * 50):
        world.send(START * S + tick * 20 * MS, "a", "b")
        if tick % 50 == 0:
            world.send(START * S + tick * 20 * MS, "a", "c", reach=2 - (tick in (500, 550)))
    world.chatter((START - 1) * S, (START + 35) * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 30) * S)

    def listed(**more):
        found = cluster.get("incidents", start=START, end=START + 30, **more)
        return found["incidents"], found["unjudged"], found["unjudged_count"]

    assert listed() == ([], [{"src_site": "a", "dst_site": "c", "reason": "few_samples"}], 1)
    assert listed(site="b") == ([], [], 0)
    assert listed(unjudged=0) == ([], [], None)


def test_a_leg_that_slows_during_a_short_cut_is_named_as_unjudged(start_cluster):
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
    found = cluster.get("incidents", kind="delay", start=START + 70, end=START + 80)
    assert found["unjudged"] == [{"src_site": "north", "dst_site": "ops", "reason": "forked_leg"}]
