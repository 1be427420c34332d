"""Why no collector can make up for the counters of one that crashed."""

import signal

from harness import wait_for
from known_traffic import START
from test_monitoring import total
from test_report import CASES, Traffic, network_of

LOST = "sojourn_path_lost_packets_total"


def test_a_scraper_that_missed_a_crashed_collectors_counts_asks_as_one_that_has_them(start_cluster):
    """Both ask the survivors the same. Whatever those added for the one, the other would count twice."""
    one_path = {"one": CASES["dead"]}
    cluster, traffic = start_cluster(network_of(one_path, "")), Traffic(one_path)
    late = total(cluster.collectors, LOST)
    for tick in range(500):
        traffic.send("one", tick / 50 + 0.005, lost=tick % 10 == 0)
    traffic.play(cluster, 0, 10)
    wait_for(lambda: total(cluster.collectors, LOST) == 50)
    crashed = max(cluster.collectors, key=lambda collector: total([collector], LOST))
    prompt = total([crashed], LOST)
    cluster.signal(crashed["name"], signal.SIGKILL)
    survivors = [collector for collector in cluster.collectors if collector is not crashed]
    ask = {"collector": cluster.collectors.index(survivors[0]), "start": START, "end": START + 10, "segment": "wan"}
    wait_for(lambda: sum(row["lost"] for row in cluster.rows(**ask)) == 50)
    assert prompt + total(survivors, LOST) == 50
    assert late + total(survivors, LOST) < 50
