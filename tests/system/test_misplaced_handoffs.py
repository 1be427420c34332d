"""A path that arrives by a hand-off which the network file puts on another circuit."""

import time

import test_ways as ways
from harness import wait_for
from players import final_rows
from taps import S, T0

TAPS = "a-red:1 b-red:1 b-blue:2 c-blue:2"


def replay_in_turn(start_cluster, graph, names):
    cluster = start_cluster(graph.network(), 1)
    graph.write(cluster.dir.parent)
    for name in names.split():
        cluster.run(name, "--read", cluster.dir.parent / f"{name}.pcap").wait(120)
        time.sleep(1)
    return cluster


def test_a_late_hand_off_that_the_file_misplaces_causes_no_loss(start_cluster):
    graph = ways.graph_of(TAPS)
    ways.send(graph, "a-red b-blue", "", graph.host("b"), until=0)
    cluster = replay_in_turn(start_cluster, graph, "a-red b-red c-blue b-blue")
    assert ways.counts(final_rows(cluster, T0, T0 + 26 * S), "lost") == {}


def test_scattered_loss_waits_for_no_hand_off_on_another_circuit(start_cluster):
    graph = ways.graph_of(TAPS)
    graph.flow("a", graph.host("b"), 30, lambda second: [["a-red"] if 9 < second < 9.2 else ["a-red", "b-red"]], 64)
    cluster = replay_in_turn(start_cluster, graph, "a-red b-red c-blue")
    second = {"start": T0 // S + 9, "end": T0 // S + 10, "segment": "wan", "state": "final"}
    wait_for(lambda: sum(row["lost"] for row in cluster.rows(**second)) > 0, 30)
