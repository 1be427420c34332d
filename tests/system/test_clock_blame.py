"""Incidents name the clocks that are at fault, and no delay escapes where any tap contradicts one (docs/clocks.md)."""

import re

import pytest
import random_sources
from players import final_rows, replay
from taps import MS, S, T0, World


def star(poor=(), late=()):
    """Two spokes talk to ops, and to nobody else."""
    world = World({site: "h1" for site in ("north", "south", "ops")})
    for site in poor:
        world.taps[f"{site}-h1"].clock = '{ source = "declared", max_error_us = 400 }'
    for site in late:
        world.taps[f"{site}-h1"].stamp = lambda time: time + 30 * MS
    for time in range(T0, T0 + 20 * S, 50 * MS):
        for spoke, wan in ("north", 20 * MS), ("south", 50 * MS):
            world.send(time, spoke, "ops", wan=wan)
            world.send(time, "ops", spoke, wan=wan)
    world.chatter(T0 - 3 * S, T0 + 23 * S)
    return world


def blamed(start_cluster, world):
    """Whose clock each incident says degraded its delays."""
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + 20 * S)
    incidents = cluster.get("incidents", start=T0 // S, end=T0 // S + 20, kind="bad_clock")["incidents"]
    return sorted(re.fullmatch("The clock of (.*) degraded its delays", one["summary"])[1] for one in incidents)


@pytest.mark.parametrize(
    "faults, named",
    [
        ({"poor": ["north", "south"]}, ["north-h1", "south-h1"]),
        ({"poor": ["ops"]}, ["ops-h1"]),
        ({"late": ["north"]}, ["north-h1 or ops-h1"]),
    ],
)
def test_the_centre_of_a_star_is_named_alone_only_for_its_own_clock(start_cluster, faults, named):
    assert blamed(start_cluster, star(**faults)) == named


def test_an_edge_that_contradicts_its_hand_off_is_named_though_their_hop_is_timed_well(start_cluster):
    world = World({"north": "e1 h1", "ops": "h1"})
    world.taps["north-e1"].stamp = lambda time: time + 5 * MS
    for time in range(T0, T0 + 20 * S, 10 * MS):
        world.send(time, "north", "ops")
        world.send(time, "ops", "north")
    world.chatter(T0 - 3 * S, T0 + 23 * S)
    assert blamed(start_cluster, world) == ["north-e1 or north-h1"]


def test_a_hub_lends_its_edges_source_to_its_legs():
    net = random_sources.Net(
        {"a": ["hub"], "b": [], "hub": []},
        "a-red hub-red hub-blue hub-edge b-blue",
        dict.fromkeys(["hub-red", "hub-blue"], "none"),
        seconds=8,
    )
    for way in "a-red hub-red hub-blue b-blue", "a-red hub-red hub-edge", "b-blue hub-blue hub-edge":
        net.both_ways(way)
    try:
        rows = [row for row in net.analyze() if row["delay_us"] and not row["flow"]]
    finally:
        net.close()
    legs = [row for row in rows if (row["src_site"], row["dst_site"], row["segment"]) == ("a", "b", "leg")]
    assert not net.wrong(legs)
    assert 2 * sum(row["delay_us"]["degraded"] for row in legs) < len(legs)


@pytest.mark.parametrize("seed", [*range(8), 56, 46420107])
def test_no_delay_escapes_among_hubs_nat_and_borrowed_sources(seed):
    assert random_sources.World(seed).faults() == []
