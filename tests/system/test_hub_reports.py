"""Reports and incidents take a leg to run between its own two sites, on its own carrier."""

import json
from dataclasses import replace

import pytest
from frames import Packet
from harness import sojourn
from known_traffic import START
from players import final_rows, replay
from taps import MS, S, World
from test_report import MINUTE, apply, window

CHAIN = {"a": "e1 h-red", "x": "h-red h-green", "y": "h-green h-blue", "z": "h-blue e1"}
WAY = "a-e1 a-h-red x-h-red x-h-green y-h-green y-h-blue z-h-blue z-e1".split()


def send(world, at, way, reach=None, sealed=False, port=7000):
    """One packet of the flow between the way's ends. If `sealed`, hand-offs see only a tunnel."""
    packet = world.packet(way[0][0], way[-1][0], src_port=port)
    outer = Packet("198.51.100.1", "203.0.113.1", 17, 51820, 51820, b"\4\0\0\0" + 7 * packet.payload + b"four")
    for hop, name in enumerate(way[:reach]):
        tap = world.taps[name]
        seen = outer if sealed and tap.position == "handoff" else packet
        tap.hear(START * S + round(at * S) + hop * 2 * MS, tap.wire(replace(seen, ttl=60 - hop)))


def network_of(world, hubs, head=""):
    text = f"sla = [{{max_loss_percent = 1}}]\n{head}\n{world.network()}"
    for name in world.taps:
        if "-h-" in name:
            text = text.replace(f'name = "{name}"', f'name = "{name}"\ncarrier = "{name[4:].title()}"')
    return text.replace('name = "a"', f'name = "a"\nvia = {hubs}') if hubs else text


def play(start_cluster, world, hubs):
    world.chatter((START - 3) * S, (START + 66) * S)
    cluster = start_cluster(network_of(world, hubs), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 60) * S)
    return cluster


def test_a_window_takes_its_own_leg_and_the_whole_way_but_no_other_leg(start_cluster):
    world = World(CHAIN, wait_ms=500)
    for tick in range(600):
        send(world, tick / 10, WAY, 4 if 200 <= tick < 300 else 2 if 350 <= tick < 380 else None)
    cluster = play(start_cluster, world, ["x", "y"])
    for names, whole, red, green in (
        ('carrier = "Green"', 0, 30, 0),
        ('carrier = "Green", site = "y"', 0, 30, 0),
        ('carrier = "Red", site = "x"', 0, 0, 100),
        ('carrier = "Red", site = "y"', 130, 30, 100),
        ('carrier = "Red"', 0, 0, 100),
        ('carrier = "Red", site = "a"', 0, 0, 100),
        ('carrier = "Blue"', 0, 30, 100),
        ('carrier = "Blue", site = "z"', 0, 30, 100),
        ('site = "z"', 0, 0, 0),
        ('site = "x"', 0, 0, 0),
    ):
        apply(cluster, network_of(world, ["x", "y"], f"maintenance = [{window(15, 45, ', ' + names)}]"))
        lost = {line["carrier"] or "": line["lost"] for line in cluster.get("report", src_site="a", **MINUTE)["lines"]}
        assert lost == {"": whole, "Red": red, "Green": green, "Blue": 0}, names
        (line,) = cluster.get("report", src_site="a", segment="end_to_end", **MINUTE)["lines"]
        assert line["lost"] == whole, names
    report = sojourn("report", "--dir", cluster.dir, "--start", START, "--end", START + 60).stdout
    sojourn("verify", "-", "--dir", cluster.dir, input=report)


def test_a_window_at_a_site_takes_the_one_leg_to_its_own_hub(start_cluster):
    world = World({"a": "h-red", "x": "h-red h-green"}, wait_ms=500)
    for tick in range(600):
        send(world, tick / 10, ["a-h-red", "x-h-red"], 1 if 200 <= tick < 300 else None)
    cluster = play(start_cluster, world, ["x"])
    apply(cluster, network_of(world, ["x"], "maintenance = [%s]" % window(15, 45, ', carrier = "Red", site = "a"')))
    for segment in "wan", "leg":
        lines = cluster.get("report", src_site="a", segment=segment, **MINUTE)["lines"]
        assert {(line["sent"], line["lost"]) for line in lines} == {(300, 0)}


def test_a_tunnel_is_unseen_on_every_carrier_that_it_may_cross(start_cluster):
    world = World(CHAIN, wait_ms=500)
    for tick in range(600):
        send(world, tick / 10, WAY, sealed=True)
        send(world, tick / 10 + 0.05, WAY[3:])
    cluster = play(start_cluster, world, ["x", "y"])
    for carrier in "Red", "Green", "Blue":
        (line,) = cluster.get("report", carrier=carrier, src_site="a", dst_site="z", **MINUTE)["lines"]
        assert (line["unseen_percent"], line["outcome"]) == (100, "inconclusive")


@pytest.mark.parametrize("has_own_traffic", [True, False])
def test_an_outage_before_one_of_two_hubs_is_not_placed_at_the_paths_end(start_cluster, has_own_traffic):
    world = World(dict.fromkeys("axyz", "h-red"), wait_ms=500)
    for tick in range(1200):
        hub = "y-h-red" if tick >= 600 else "x-h-red"
        reach = 1 if 400 <= tick < 600 else None
        send(world, tick / 20, ["a-h-red", hub, hub, "z-h-red"], reach)
        if has_own_traffic and tick % 5 == 0:
            send(world, tick / 20 + 0.02, ["a-h-red", "x-h-red"], 1 if 400 <= tick < 1100 else None)
    (outage,) = play(start_cluster, world, ["x", "y"]).get("incidents", kind="outage", **MINUTE)["incidents"]
    assert outage["summary"].startswith(f"Outage from a to {'x' if has_own_traffic else 'x or y (a leg of a to z)'},")


def test_a_move_to_another_carrier_ends_an_outage(start_cluster):
    world = World(dict.fromkeys("az", "h-red h-green"), wait_ms=500)
    for tick in range(1200):
        carrier = "green" if 300 <= tick < 1000 else "red"
        send(world, tick / 20, [f"a-h-{carrier}", f"z-h-{carrier}"], 1 if 200 <= tick < 300 else None)
    (outage,) = play(start_cluster, world, []).get("incidents", kind="outage", **MINUTE)["incidents"]
    assert (outage["start"], outage["end"]) == (START + 10, START + 15)


def test_a_carriers_outage_is_not_listed_again_for_the_watch_that_it_carried(start_cluster):
    world = World(dict.fromkeys("az", "e1 h-red h-blue"), wait_ms=500)
    world.extra_settings = '[[watch]]\nname = "command"\nsrc_port = 7001\n'
    for tick in range(1200):
        send(world, tick / 20, "a-e1 a-h-blue z-h-blue z-e1".split())
        if tick % 2:
            send(world, tick / 20, "a-e1 a-h-red z-h-red z-e1".split(), 2 if 400 <= tick < 600 else None, port=7001)
    (outage,) = play(start_cluster, world, []).get("incidents", kind="outage", **MINUTE)["incidents"]
    assert outage["carrier"] == "Red"


def test_a_healthy_carriers_line_names_the_dead_hand_off_beside_it(start_cluster):
    world = World({"a": "e h-blue h-red", "z": "h-blue h-red"}, wait_ms=500)
    for tick in range(600):
        send(world, tick / 10, ["a-e", "a-h-blue", "z-h-blue"])
        send(world, tick / 10 + 0.05, ["a-e", "a-h-red", "z-h-red"], port=7001)
    world.chatter((START - 3) * S, (START + 66) * S)
    dying = world.taps["a-h-red"]
    dying.frames = [one for one in dying.frames if one[0] < (START + 20) * S]
    cluster = start_cluster(network_of(world, []), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 60) * S)
    report = cluster.get("report", carrier="Blue", src_site="a", **MINUTE)
    assert report["lines"][0]["not_covered"] == "some packets' carrier is not known for lack of a-h-red"
    sojourn("verify", "-", "--dir", cluster.dir, input=json.dumps(report))
