"""A `fed_by` that is wrong: packets that contradict it name it, and those that cannot leave it in force."""

import pytest
from harness import wait_for
from players import replay
from random_ways import FAILS, GROUP, MENDS
from test_possible_ways import on_steps
from test_ways import graph_of

TAPS = "a-red g-red g-blue h-red h-blue b-red b-blue c-red c-blue"
BY_G, BY_H, DIRECT = "a-red g-red g-blue b-blue", "a-red h-red h-blue b-blue", "a-red b-red"


def declared(fed_by, branches, taps=TAPS, drops=lambda _: False):
    """The first branch is b's, and a dropped packet lacks its last tap. Gives the graph, and how many were dropped."""
    graph, dropped = graph_of(taps, "bc", b="gh", c="gh"), []
    graph.extra_settings += f'fed_by = {{ b = ["{fed_by}"] }}\n'
    own, *others = (branch.split() for branch in branches.split(","))

    def branches_at(second):
        dropped.append(drops(second))
        return [own[: len(own) - dropped[-1]], *others]

    graph.flow("a", GROUP, 30, branches_at)
    return graph, sum(dropped)


def complaints(warnings):
    return [line.partition("b gets what a sends to 239.1.0.0/16 ")[2] for line in warnings if "its fed_by" in line]


@pytest.mark.parametrize(
    "fed_by, branches, way",
    [
        ("source", BY_H, "from h"),
        ("g", BY_H, "from h"),
        ("h", DIRECT, "direct"),
        ("h", f"{DIRECT}, a-red h-red h-blue c-blue", "direct"),
        ("source", f"{BY_H}, a-red g-red g-blue c-blue", "by another way"),
        ("h", "a-red g-red g-red b-red", "by another way"),
    ],
)
def test_analyze_names_a_fed_by_that_packets_contradict(fed_by, branches, way):
    [complaint] = complaints(declared(fed_by, branches)[0].analyze()[1].splitlines())
    assert complaint.startswith(f'{way}, though its fed_by is ["{fed_by}"]; correct fed_by')


def test_so_it_does_where_the_listed_hubs_circuits_are_idle():
    taps = "a-red:1 b-red:1 a-blue:2 h-blue:2 h-green:3 b-green:3 a-red2:4 g-red2:4 g-blue:5 c-blue:5"
    [complaint] = complaints(declared("h", DIRECT, taps)[0].analyze()[1].splitlines())
    assert complaint.startswith('direct, though its fed_by is ["h"]')


def test_the_status_names_it_too(start_cluster):
    graph, _ = declared("source", BY_H)
    cluster = start_cluster(graph.network(), 1)
    replay(cluster, graph)
    assert wait_for(lambda: complaints(cluster.get("status")["problems"]))[0].startswith("from h, though")


@pytest.mark.parametrize(
    "fed_by, branches",
    [
        ("source", f"{DIRECT}, a-red h-red h-red c-red"),
        ("h", f"{BY_H}, a-red g-red g-blue c-blue"),
        ("g", f"{BY_G}, a-red c-red"),
    ],
)
def test_a_true_one_is_not_named_even_in_an_outage(fed_by, branches):
    graph, dropped = declared(fed_by, branches, drops=lambda second: FAILS < second < MENDS)
    rows, warnings = graph.analyze()
    assert complaints(warnings.splitlines()) == []
    assert on_steps(rows, "lost") == {("leg", branches.split(",")[0].split()[-2]): dropped}


def test_two_truths_a_fed_by_that_no_packet_can_contradict_is_believed():
    """The hub turns the group round for c, on the carrier that also brings it to b. Whichever feeds b, the same taps
    see each packet, so these captures are those of both truths."""
    for fed_by, leg in ("source", "a-red"), ("h", "h-red"):
        graph, dropped = declared(
            fed_by, "a-red h-red h-red b-red, a-red h-red h-red c-red", drops=lambda second: FAILS < second < MENDS
        )
        rows, warnings = graph.analyze()
        assert on_steps(rows, "lost") == {("leg", leg): dropped}
        assert complaints(warnings.splitlines()) == []
