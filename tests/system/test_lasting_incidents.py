"""An incident that is over stays in the list."""

import json
import time

from harness import sojourn, wait_for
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


def test_an_incident_is_provisional_until_its_hour_is_final_and_then_stays(start_cluster):
    """It lies in the path's first 3,000 samples, so later loss in its hour could make it usual."""

    def listed():
        return cluster.get("incidents", kind="loss", start=START, end=START + 30, flows=0)["incidents"]

    cluster = start_cluster(network_of(ONE_PATH, ""), 1)
    play(cluster, 0, 25, lost=lambda tick: 250 <= tick < 750 and tick % 20 == 0)
    wait_for(lambda: finished_losses(cluster))
    assert [one["provisional"] for one in listed()] == [True]
    play(cluster, 3600, 3610)
    settled = wait_for(lambda: [one for one in listed() if not one["provisional"]])
    play(cluster, 3660, 4000, lost=lambda tick: tick % 30 == 0)
    time.sleep(2)  # A collector keeps its list for a second.
    assert listed() == settled


def test_a_final_report_keeps_its_figures_and_its_proof_when_its_incident_settles(start_cluster, tmp_path):
    def report_with(is_provisional):
        report = cluster.get("report", carrier="Blue", start=START, end=START + 20)
        marks = [one.pop("provisional") for one in report["incidents"]]
        return report["total"] and report["total"]["state"] == "final" and marks == [is_provisional] and report

    cluster = start_cluster(network_of(ONE_PATH, ""), 1)
    play(cluster, 0, 25, lost=lambda tick: 250 <= tick < 750 and tick % 20 == 0)
    early = wait_for(lambda: report_with(is_provisional=True))
    evidence = tmp_path / "evidence"
    proof = sojourn("verify", "-", "--dir", cluster.dir, "--save-evidence", evidence, input=json.dumps(early)).stdout
    play(cluster, 3600, 3610)
    assert wait_for(lambda: report_with(is_provisional=False)) == early
    for source in ["--dir", cluster.dir], ["--evidence", evidence]:
        assert sojourn("verify", "-", *source, input=json.dumps(early)).stdout == proof
