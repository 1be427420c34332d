"""Incidents of replayed captures, as a period's list gives them."""

from players import final_rows, replay
from taps import S, T0, World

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
