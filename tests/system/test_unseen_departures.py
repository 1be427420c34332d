"""A hub sees packets of a path on which neither end sees any."""

import time

import test_ways as ways
from players import final_rows, stream_all
from taps import MS, S
from translated import Translated


def steps_of(way):
    graph = ways.graph_of("a-red:1 h-red:1 h-blue:2 b-blue:2", b="h")
    sent = []
    graph.flow("a", graph.host("b"), 30, lambda second: sent.append(second) or [way])
    return graph.analyze()[0], len(sent)


def test_packets_that_only_a_hub_sees_are_within_the_range_of_its_steps():
    rows, packets = steps_of(["h-red", "h-blue"])
    sent, repeats = ways.counts(rows, "sent"), ways.counts(rows, "repeats")
    for step in ("transit", "h-red"), ("leg", "h-blue"):
        assert sent.get(step, 0) <= packets <= sent.get(step, 0) + repeats.get(step, 0)
    assert not any(row["lost"] for row in rows)


def test_packets_that_only_a_hubs_entrance_sees_are_repeats_of_its_transit():
    rows, packets = steps_of(["h-red"])
    assert ways.counts(rows, "repeats") == {("transit", "h-red"): packets}
    assert not any(row["sent"] for row in rows)


def test_a_cluster_gives_such_steps_rows_once_the_sources_probe_has_the_hubs_word(start_cluster):
    world = Translated(1, {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 3) * S
    for n in range(120):
        world.carry(start + n * 100 * MS + MS, *zip(["c-h1", "c-h2"], [world.packet("a", "b")] * 2))
    world.chatter(start - S, start + 16 * S)
    for stream in stream_all(cluster, world).values():
        stream.finish()
    rows = final_rows(cluster, start + 7 * S, start + 11 * S)
    assert sum(row["sent"] for row in rows if row["segment"] == "transit" and not row["flow"]) == 50
