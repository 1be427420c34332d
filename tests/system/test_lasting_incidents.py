"""An incident that is over stays in the list."""

import time

from harness import wait_for
from known_traffic import START
from test_report import CASES, Traffic, network_of

ONE_PATH = {"one": CASES["dead"]}


def play(cluster, begin, end, **sent):
    """Two flows, of which each has 50 packets a second. `sent` has a function of the tick for each of their fields."""
    traffic = Traffic(ONE_PATH)
    for tick in range(50 * begin, 50 * end):
        for port in (7001, 7002):
            traffic.send("one", tick / 50 + 0.005, port=port, **{name: of(tick) for name, of in sent.items()})
    traffic.play(cluster, begin, end)


def finished_losses(cluster):
    found = cluster.get("incidents", kind="loss", start=START, end=START + 30)["incidents"]
    return [(one["start"], one["end"], one["lost"]) for one in found if not one["ongoing"]]


def test_later_loss_on_a_new_path_leaves_an_earlier_incident_as_it_was(start_cluster):
    cluster = start_cluster(network_of(ONE_PATH, ""), 1)
    play(cluster, 0, 40, lost=lambda tick: 500 <= tick < 1000 and tick % 20 == 0)
    before = wait_for(lambda: finished_losses(cluster))
    play(cluster, 60, 400, lost=lambda tick: tick % 30 == 0)
    time.sleep(2)  # A collector keeps its list for a second.
    assert finished_losses(cluster) == before
