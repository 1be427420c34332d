"""Traffic that a hub moves to another carrier."""

import pytest
from known_traffic import START
from taps import World
from test_hub_reports import play, send
from test_report import MINUTE


def test_a_failover_at_a_hub_is_a_move_from_the_carrier_that_it_left(start_cluster):
    world = World({"a": "h-red", "x": "h-red h-blue h-green", "z": "h-blue h-green"})
    for tick in range(6000):
        carrier = "green" if 2000 <= tick < 4000 else "blue"
        send(world, tick / 100, ["a-h-red", "x-h-red", f"x-h-{carrier}", f"z-h-{carrier}"])
    cluster = play(start_cluster, world, ["x"])
    (move,) = cluster.get("incidents", kind="moved", **MINUTE)["incidents"]
    assert (move["carrier"], move["start"], move["end"]) == ("Blue", START + 20, START + 40)
    total = cluster.get("report", carrier="Blue", **MINUTE)["total"]
    assert round(total["availability_low_percent"]) == 67


@pytest.mark.parametrize("hubs", [[], ["x"]])
def test_a_failover_of_one_flow_is_listed_before_it_is_back(start_cluster, hubs):
    world = World({"a": "h-blue h-green", "z": "h-blue h-green", "x": "h-blue"})
    for tick in range(3000):
        for port, carrier in (7001, "blue"), (7002, "green" if tick >= 1000 else "blue"):
            send(world, tick / 50 + port % 2 / 100, [f"a-h-{carrier}", f"z-h-{carrier}"], port=port)
    cluster = play(start_cluster, world, hubs)
    (move,) = cluster.get("incidents", kind="moved", **MINUTE)["incidents"]
    assert (move["carrier"], move["moved_to"], move["partial"]) == ("Blue", "Green", True)
    assert (move["start"], move["end"], move["provisional"]) == (START + 20, START + 60, True)
