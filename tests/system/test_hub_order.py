"""A hub's sightings are put in the order in which the packet passed them, where hop limits mislead."""

import subprocess
from dataclasses import replace
from pathlib import Path

import pytest
from harness import SOJOURN
from random_ways import FAILS
from test_ways import counts, graph_of, send

SIMULATE = Path(SOJOURN).with_name("simulate")


def shift_ttl(graph, taps, change):
    for tap in taps.split():
        graph.taps[tap].rewrite = lambda packet: replace(packet, ttl=packet.ttl + change)


@pytest.mark.parametrize(
    "way, raised_at",
    [
        ("a-red h-red h-blue b-blue", "h-blue b-blue"),
        ("a-red:1 g-red:1 g-green:2 h-green:2 h-blue:3 b-blue:3", "h-blue b-blue"),
        ("a-red g-red g-green h-green h-blue b-blue", "h-green h-blue b-blue"),
    ],
    ids=["no-circuits", "in-the-second-hub", "between-two-hubs"],
)
def test_a_raised_ttl_moves_no_loss_to_another_carrier(way, raised_at):
    taps = [tap.partition(":")[0] for tap in way.split()]
    graph = graph_of(way, b=sorted({tap[0] for tap in taps[1:-1]}))
    shift_ttl(graph, raised_at, 5)
    dropped = send(graph, " ".join(taps), " ".join(taps[:-1]), graph.host("b"))
    lost = counts(graph.analyze()[0], "lost")
    assert {key: count for key, count in lost.items() if key[0] in ("leg", "transit")} == {("leg", "h-blue"): dropped}


def test_a_failover_that_reverses_two_hubs_moves_no_loss_to_the_wire_between_them():
    first, rest = "a-red h-red h-green g-green", "g-pink b-pink"
    second = "a-blue g-blue g-green h-green h-gold b-gold"
    graph = graph_of(" ".join(dict.fromkeys(f"{first} {rest} {second}".split())), a="gh")

    def branches_at(time):
        return [(f"{first} {rest}" if time < FAILS else first if time < FAILS + 3 else second).split()]

    graph.flow("a", graph.host("b"), 100, branches_at)
    lost = counts(graph.analyze()[0], "lost")
    assert lost["transit", "g-green"] > 250 and ("leg", "g-green") not in lost


@pytest.mark.skipif(not SIMULATE.exists(), reason="`make everything` builds the simulation")
def test_a_legs_row_owes_nothing_to_batches_beyond_its_window():
    subprocess.run([SIMULATE, "--mode", "routes", "--seeds", "310000021"], check=True, timeout=300)
