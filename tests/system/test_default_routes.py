"""Site b lists a default route, so that traffic which reaches the internet through it is measured."""

from dataclasses import replace

import pytest
from frames import plain
from harness import sojourn
from players import analyze
from taps import MS, S, T0, World
from test_cover_limits import answer_to

CLOUD = "198.19.0.1"


def with_a_cloud_flow(reach_of, default="0.0.0.0/0", cloud=CLOUD):
    """Beside a flow to b's own hosts that loses 2%, a flow goes to the cloud, and is answered the way that it went.
    Its packets pass `reach_of(n)` stages, and then leave for the internet unless that is None, which loses them."""
    world = World({"a": "e1 h1", "b": "h1 e1"})
    for n in range(2000):
        time, own = T0 + n * 10 * MS, world.packet("a", "b", src_port=7000)
        world.send(time, "a", "b", own, reach=2 if n % 50 == 9 else 4)
        world.send(time, "b", "a", answer_to(own), reach=2 if n % 50 == 19 else 4)
        packet = replace(world.packet("a", "b", v6=":" in cloud, src_port=40_000, dst_port=8801), dst=cloud)
        world.send(time + MS, "a", "b", packet, reach=reach_of(n) or 2)
        way = [("a-e1", 42_100_000), ("a-h1", 42 * MS), ("b-h1", 22_100_000), ("b-e1", 22 * MS)]
        for tap, later in way[: reach_of(n) or 0]:
            world.taps[tap].hear(time + later, plain(answer_to(packet)))
    world.chatter(T0 - S, T0 + 24 * S)
    text = world.network().replace('"10.2.0.0/16"', f'"{default}", "10.2.0.0/16"')
    world.network = lambda: text
    return world


def lost_by_flow(rows):
    lost = {}
    for row in rows:
        if row["flow"] and row["lost"]:
            key = row["segment"], row["flow"]["dst_port"]
            lost[key] = lost.get(key, 0) + row["lost"]
    return lost


OWN_LOSS = {(segment, port): 40 for segment in ("wan", "end_to_end") for port in (7000, 9000)}


@pytest.mark.parametrize("stages", [1, 2, 3], ids=["in-the-site", "at-the-carrier", "before-the-far-edge"])
@pytest.mark.parametrize(
    "default, cloud", [("0.0.0.0/0", CLOUD), ("128.0.0.0/1", CLOUD), ("2000::/3", "2001:db8:99::1")]
)
def test_packets_that_take_another_exit_are_not_lost_and_hide_no_loss(tmp_path, stages, default, cloud):
    rows = analyze(with_a_cloud_flow(lambda n: stages, default, cloud), tmp_path)
    assert lost_by_flow(rows) == OWN_LOSS
    assert {cause["reason"] for row in rows if row["unknown"] for cause in row["unknown_because"]} == {"default_route"}


def test_nor_are_those_of_a_flow_that_moves_to_one(tmp_path):
    assert lost_by_flow(analyze(with_a_cloud_flow(lambda n: 4 if n < 1000 else 2), tmp_path)) == OWN_LOSS


def test_a_flow_that_does_go_there_has_its_loss(tmp_path):
    rows = analyze(with_a_cloud_flow(lambda n: None if n % 20 == 9 else 4), tmp_path)
    assert lost_by_flow(rows) == OWN_LOSS | {("wan", 8801): 100, ("end_to_end", 8801): 100}


def test_a_prefix_that_is_listed_has_its_outage(tmp_path):
    rows = analyze(with_a_cloud_flow(lambda n: 4 if n < 1000 else None, '0.0.0.0/0", "198.19.0.0/16'), tmp_path)
    assert lost_by_flow(rows) == OWN_LOSS | {("wan", 8801): 1000, ("end_to_end", 8801): 1000}


def test_check_says_so(tmp_path):
    with_a_cloud_flow(lambda n: 4).write(tmp_path)
    assert 'site "b" lists a default route' in sojourn("check", tmp_path / "network.toml").stdout
