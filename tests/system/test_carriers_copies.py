"""Every packet of a flow leaves by two carriers. Neither's copy passes for the other's."""

import pytest
import test_ways as ways
from taps import MS, T0


@pytest.mark.parametrize("taps, hubs", [("a-red b-red a-blue b-blue", ""), (ways.TWO_HUBS, "gh")])
def test_a_copy_that_waits_50_ms_at_the_source_hides_no_loss(taps, hubs):
    ways.check_a_copy_that_waits(taps, hubs, 50)


def test_with_no_clock_source_one_way_copies_count_on_both_carriers():
    graph = ways.graph_of("a-red:1 b-red:1 a-blue:2 b-blue:2")
    for tap in graph.taps.values():
        tap.clock = ""
    for tick in range(2000):
        packet = graph.packet("a", "b", src_port=5000)
        for tap, delay_ms in {"a-red": 0, "a-blue": 0, "b-red": 10, "b-blue": 30}.items():
            graph.taps[tap].hear(T0 + (10 * tick + delay_ms) * MS, graph.taps[tap].wire(packet))
    sent, repeats = (ways.counts(graph.analyze()[0], name) for name in ("sent", "repeats"))
    assert all(sent.get(key, 0) + repeats.get(key, 0) > 1900 for key in (("wan", "a-red"), ("wan", "a-blue")))


def test_a_carrier_that_drops_only_the_copied_flow_has_its_copies_in_its_own_rows():
    graph = ways.graph_of("a-red a-blue b-red b-blue")
    dropped = ways.send(graph, "a-red b-red, a-blue b-blue", "a-red, a-blue b-blue", graph.host("b"), until=99)
    graph.flow("a", graph.host("b", number=77), 30, lambda _: [["a-red", "b-red"]])
    rows = [row for row in graph.analyze()[0] if row["segment"] == "wan"]
    red = [row for row in rows if row["from"] == "a-red"]
    assert not any(row["duplicates"] for row in rows)
    assert sum(row["lost"] + row["unknown"] + row["repeats"] for row in red) == dropped
