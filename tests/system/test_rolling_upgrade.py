"""The runbook's upgrade, on live traffic. SOJOURN_NEXT names the release to go to, or else it is this one again."""

import os
import signal
import time

import pytest
from harness import SOJOURN, sojourn, wait_for
from live_network import NETWORK, PROBES, LiveNetwork, key_of, truth
from test_faults import check_history, has_recovered, is_gone

NEXT = os.environ.get("SOJOURN_NEXT", SOJOURN)


def install(live, name, binary):
    cluster = live.cluster
    entry = cluster.process(name)
    cluster.signal(name, signal.SIGTERM)
    wait_for(lambda: is_gone(cluster, entry["pid"]))
    entry["command"][0] = binary
    if name in PROBES:
        live.start_probe(name)
    else:
        cluster.run(name)
        wait_for(lambda: has_recovered(cluster, cluster.collectors.index(entry)))


@pytest.mark.deadline
def test_rows_stay_right_and_in_time_while_each_process_is_restarted_in_turn(start_cluster):
    live = LiveNetwork(cluster := start_cluster(NETWORK))
    try:
        live.start({})
        before = cluster.get("status")["level"]["in_force"]
        for name in "c1", PROBES[0]:
            install(live, name, NEXT)
        for name in "c1", PROBES[0]:
            install(live, name, SOJOURN)
        for name in "c2", *PROBES, "c3", "c1":
            install(live, name, NEXT)

        status = cluster.get("status")
        newest = status["collectors"][0]["levels"]["newest"]
        assert status["level"]["in_force"] == before
        assert {one["version"] for one in status["collectors"] + status["probes"]} == {status["version"]}
        assert f"Level {newest} is in force" in sojourn("raise-level", "--dir", cluster.dir).stdout
        last = int(time.time()) + 2
        wait_for(lambda: cluster.get("status")["oldest_unfinished"] > last)
        done = {"in_force": newest, "next": None, "lagging_collectors": [], "lagging_probes": []}
        assert cluster.get("status")["level"] == done
        final = {key_of(row): row for row in cluster.rows(start=live.begin, end=last + 1, state="final")}
    finally:
        live.stop()

    true = truth(range(live.begin, last + 1))
    assert final.keys() == true.keys()
    for key, row in final.items():
        lost = true[key].count(None)
        assert row["lost"] <= lost and row["delivered"] <= len(true[key]) - lost
        assert row["unknown_because"] or (row["sent"], row["lost"]) == (len(true[key]), lost)
    check_history(live.history, final)
    for answer in live.history:
        due = {key for key in final if key[0] + 1 + 10 < answer["asked"]}
        assert answer["unavailable"] or due <= {key_of(row) for row in answer["rows"] if row["state"] == "final"}
