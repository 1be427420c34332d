"""Random networks, played through probes and a collector: reports, incidents, and the order of batches."""

import os
from random import Random

import harness
import pytest
from players import final_rows
from random_ways import SECONDS, Trial, carrier_of
from taps import S, T0

RELEASE_0_7 = os.environ.get("RELEASE_0_7")
SPAN = {"start": T0 // S, "end": T0 // S + SECONDS}


def rows_after(cluster, graph, order, old=()):
    """Each probe reads all its capture before the next begins. Those that are `old` are of 0.7.0."""
    folder = cluster.dir.parent
    graph.write(folder)
    for name in old:
        cluster.process(name)["command"][0] = RELEASE_0_7
    for name in order:
        assert cluster.run(name, "--read", folder / f"{name}.pcap").wait(120) == 0
    rows = final_rows(cluster, T0, T0 + (SECONDS + 2) * S)
    return [row for row in rows if not row["flow"]]


def counts_by_second(trial, rows):
    seconds = {row["time"] for row in rows if 1 <= row["time"] - T0 // S < SECONDS}
    return {
        time: {key: one for key, one in trial.totals(r for r in rows if r["time"] == time).items() if one}
        for time in seconds
    }


@pytest.mark.parametrize("seed", [50539, 70420])
def test_any_order_of_probes_gives_the_same_rows_and_accuses_no_other_carrier(start_cluster, seed):
    trial = Trial(seed)
    graph = trial.played()
    cluster = start_cluster("sla = [{max_loss_percent = 1}]\n" + graph.network(), 1)
    rows = rows_after(cluster, graph, Random(seed).sample(sorted(graph.taps), len(graph.taps)))
    assert counts_by_second(trial, rows) == counts_by_second(trial, graph.analyze()[0])

    breaches = [line for line in cluster.get("report", **SPAN)["lines"] if line["outcome"] == "breached"]
    outages = cluster.get("incidents", kind="outage", **SPAN)["incidents"]
    for claims in breaches, outages:
        assert {claim["carrier"] for claim in claims if claim["carrier"]} == {carrier_of(trial.broken[0])}


@pytest.mark.skipif(RELEASE_0_7 is None, reason="set RELEASE_0_7 to the program of 0.7.0")
@pytest.mark.parametrize("seed", [50330, 50539, 70104])
def test_until_the_level_is_raised_a_probes_release_changes_no_count(tmp_path, monkeypatch, seed):
    def counts_with_every(step):
        trial, folder = Trial(seed), tmp_path / str(step)
        folder.mkdir()
        graph = trial.played()
        cluster = harness.Cluster(folder, graph.network(), 1)
        try:
            with monkeypatch.context() as patch:
                patch.setattr(harness, "SOJOURN", RELEASE_0_7)
                cluster.start()
            cluster.stop()
            cluster.start()
            taps = sorted(graph.taps)
            return counts_by_second(trial, rows_after(cluster, graph, taps, old=taps[1::step] if step else ()))
        finally:
            cluster.stop()

    assert counts_with_every(2) == counts_with_every(0)
