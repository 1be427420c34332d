"""What is left of two bugs on paths with few samples a second. Each has a file in journal/."""

from players import final_rows, replay
from taps import MS, S, T0, World
from test_thin_paths import repeated_incidents

SECONDS = 12_000


def test_row_availability_counts_no_outage_in_any_minute_of_steady_loss(start_cluster):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for second in range(SECONDS):
        lost = world.random.sample(range(8), 3)
        for n in range(8):
            world.send(T0 + second * S + (10 + n * 120) * MS, "a", "b", reach=2 - (n in lost))
    world.chatter(T0 - S, T0 + (SECONDS + 4) * S, 200 * MS)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + SECONDS * S)
    rows = cluster.rows(start=T0 // S, end=T0 // S + SECONDS, step=60, src_site="a", segment="wan")
    assert sum(row["availability"]["outages"] for row in rows) == 0


def test_repeated_incidents_loss_on_the_thinnest_paths_is_listed_once():
    assert repeated_incidents("28", "12", "3", "0.001") == 0
