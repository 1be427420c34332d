"""Metrics through a collector's crash."""

import signal

from harness import wait_for
from known_traffic import NETWORK, play
from test_monitoring import total


def test_k56_loss_that_a_collector_counted_outlives_its_crash(start_cluster):
    cluster = start_cluster(NETWORK)
    play(cluster)
    lost = "sojourn_path_lost_packets_total"
    counter = max(cluster.collectors, key=lambda collector: total([collector], lost))
    cluster.signal(counter["name"], signal.SIGKILL)
    others = [collector for collector in cluster.collectors if collector is not counter]
    wait_for(lambda: total(others, lost) == 100, 10)
