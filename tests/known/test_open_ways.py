"""Multicast and hubs."""

from dataclasses import replace

import pytest
import test_ways as ways
from random_ways import FAILS
from taps import MS, S, T0


def test_sifter_12_a_second_feed_with_the_same_data_on_one_carrier_hides_no_outage():
    graph = ways.graph_of("a-red b-red")
    for tick in range(1000):
        declared = replace(graph.packet("a", "b", src_port=5000), dst=ways.GROUP)
        for packet in declared, replace(declared, dst="239.2.1.1"):
            is_dropped = packet is declared and 300 <= tick < 900
            for tap, delay_ms in list({"a-red": 0, "b-red": 10}.items())[: 2 - is_dropped]:
                graph.taps[tap].hear(T0 + (20 * tick + delay_ms) * MS, graph.taps[tap].wire(packet))
    assert ways.counts(graph.analyze()[0], "lost").get(("wan", "a-red")) == 600


def test_b147_wan_has_the_loss_of_a_copy_that_goes_direct_beside_a_hub_on_both_carriers():
    graph = ways.graph_of("a-red a-blue h-red h-blue b-red b-blue", b="h")
    drops = []

    def branches_at(_):
        drops.append(graph.random.random() < 0.1)
        return [["a-red", "b-red"][: 2 - drops[-1]], ["a-blue", "b-blue"]]

    graph.flow("a", graph.host("b"), 100, branches_at)
    assert ways.counts(graph.analyze()[0], "lost").get(("wan", "a-red")) == sum(drops)


@pytest.mark.parametrize("taps_passed, step", [(2, ("transit", "h-red")), (3, ("leg", "h-blue"))])
def test_outlets_8_a_blind_source_hides_no_outage_of_a_one_way_path_beyond_it(taps_passed, step):
    graph = ways.graph_of("a-red h-red h-blue b-blue", b="h")
    source, way = graph.taps["a-red"], "a-red h-red h-blue b-blue".split()
    source.blind, source.declares_drops = lambda time: 5 * S < time - T0 < 25 * S, True
    dropped = ways.send(graph, " ".join(way), " ".join(way[:taps_passed]), graph.host("b"))
    assert ways.counts(graph.analyze()[0], "lost").get(step, 0) > 0.9 * dropped


def test_thatcher_15_one_senders_leave_hides_no_outage_of_another_that_began_before_it():
    graph = ways.graph_of("a-red c-red b-red b-edge")
    graph.hosts_report(-1, "b", 1, "ac")
    dropped = ways.send(graph, "a-red b-red b-edge", "a-red", until=99)
    graph.flow("c", ways.GROUP, 30, lambda second: [["c-red", "b-red", "b-edge"][: 3 if second < FAILS + 3 else 1]])
    graph.hosts_report(FAILS + 3, "b", 6, "c")
    assert ways.counts(graph.analyze()[0], "lost").get(("wan", "a-red"), 0) > 0.9 * dropped
