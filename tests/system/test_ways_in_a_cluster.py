"""Random networks, played through probes and a collector: reports, incidents, and the order of batches."""

from random import Random

import pytest
from players import final_rows
from random_ways import SECONDS, Trial, carrier_of
from taps import S, T0

SPAN = {"start": T0 // S, "end": T0 // S + SECONDS}


def rows_after(cluster, graph, order):
    """Each probe reads all its capture before the next begins."""
    folder = cluster.dir.parent
    graph.write(folder)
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
