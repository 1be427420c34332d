"""Open bugs on paths with few samples a second. Each has a file in journal/."""

import re
import subprocess
from pathlib import Path

from harness import SOJOURN
from players import final_rows, replay
from taps import MS, S, T0, World

SECONDS = 10_000


def summed_row(start_cluster, world):
    world.chatter(T0 - S, T0 + (SECONDS + 4) * S, 200 * MS)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + SECONDS * S)
    (row,) = cluster.rows(start=T0 // S, end=T0 // S + SECONDS, step="all", src_site="a", segment="wan")
    return row


def test_row_variation_of_a_thin_sampled_path_has_the_truth_in_its_range(start_cluster):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(SECONDS * 4):
        # Over 1% of packets are 30 ms later than the others of their second.
        world.send(T0 + 100 * MS + n * 250 * MS, "a", "b", wan=(50 if n % 80 == 2 else 20) * MS)
    variation = summed_row(start_cluster, world)["variation_us"]
    assert variation["p99_range"][1] + variation["error_bound"] >= 30_000, variation


def test_row_availability_counts_no_outage_where_no_second_lost_over_half(start_cluster):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for second in range(SECONDS):
        lost = world.random.sample(range(8), 2)
        for n in range(8):
            world.send(T0 + second * S + (10 + n * 120) * MS, "a", "b", reach=2 - (n in lost))
    availability = summed_row(start_cluster, world)["availability"]
    assert (availability["outages"], availability["unavailable_seconds"]) == (0, 0)


def test_repeated_incidents_loss_on_a_carriers_thin_paths_is_listed_once():
    bench = Path(SOJOURN).with_name("incidents_bench")
    said = subprocess.check_output([bench, "25", "12", "10", "0.004"], text=True)
    assert int(re.search(r"(\d+) repeats", said)[1]) == 0
