"""Incidents of replayed captures, as a period's list gives them."""

from players import final_rows, replay
from taps import S, T0, World
from test_multicast import Feed

HOUR = T0 // S // 3600 * 3600 + 7200


def test_a_period_lists_what_began_too_late_in_it_to_show_by_its_end(start_cluster):
    world = World({"a": "h1", "b": "h1"})
    for second in range(-1200, 2400):
        world.send((HOUR + second) * S, "a", "b", reach=1 if second >= -240 and second % 40 == 0 else 2)
    world.chatter((HOUR - 1201) * S, (HOUR + 2404) * S, S // 2)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, (HOUR + 2390) * S, (HOUR + 2400) * S)
    incidents = cluster.get("incidents", start=HOUR - 600, end=HOUR, kind="loss")["incidents"]
    assert len(incidents) == 1


def test_one_packet_on_another_carrier_takes_none_of_many_outages_from_its_own(start_cluster):
    world, outages = World({"a": "h1", "b": "h1 h2"}), 110
    end = outages * 12 + 420
    for second in range(end):
        is_down = second < outages * 12 and second % 12 >= 7
        world.send((HOUR + second) * S, "a", "b", reach=1 if is_down else 2, via=second == end - 10)
    world.chatter((HOUR - 1) * S, (HOUR + end + 4) * S, S // 2)
    network = world.network()
    for probe, carrier in (("a-h1", "Blue"), ("b-h1", "Blue"), ("b-h2", "Red")):
        network = network.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
    cluster = start_cluster(network, 1)
    replay(cluster, world)
    final_rows(cluster, (HOUR + end - 10) * S, (HOUR + end) * S)
    found = cluster.get("incidents", start=HOUR, end=HOUR + end, carrier="Blue", kind="outage", flows=0)
    assert len(found["incidents"]) == outages


def test_a_way_that_stays_unknown_is_no_incident(start_cluster):
    """Both hubs send the group on, and nothing shows whose copy d gets."""
    world = Feed(b="e1 h1 h2", c="e1 h1 h2", d="h2")
    world.extra_settings = '[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = ["d"]\n'
    world.keys["d"] = 'via = ["b", "c"]'
    world.run(lambda _: {"a-e1": 0, "a-h1": 1, "b-h1": 3, "b-h2": 4, "c-h1": 5, "c-h2": 6, "d-h2": 8})
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + 20 * S)
    period = {"start": T0 // S, "end": T0 // S + 20}
    legs = cluster.get("paths", segment="leg", dst_site="d", **period)["rows"]
    assert sum(row["repeats"] for row in legs) == 800
    assert {why["reason"] for row in legs for why in row["unknown_because"]} == {"way_unknown"}
    assert cluster.get("incidents", **period)["incidents"] == []
