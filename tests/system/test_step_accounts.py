"""A path's steps account for each packet once, and lose what its `wan` does. Each packet here is a flow of its own."""

from collections import Counter, defaultdict
from dataclasses import replace
from random import Random

import pytest
from frames import ethernet, fragments, ip
from players import analyze, final_rows, replay
from random_ways import GROUP, counts_of
from taps import MS, S, T0, US
from test_ways import counts, graph_of, send
from translated import Translated

PACKETS = 600
# The taps, the hubs, and the way to b. With other receivers, the second way is c's.
NETWORKS = {
    "named": ("a-red:1 h-red:1 h-blue:2 b-blue:2 c-red:1", "h", "a-red h-red h-blue b-blue", "a-red c-red"),
    "one-carrier": ("a-red h-red1 h-red2 b-red c-red", "h", "a-red h-red1 h-red2 b-red", "a-red c-red"),
    "turned-round": ("a-red h-red b-red c-red", "h", "a-red h-red h-red b-red", "a-red h-red h-red c-red"),
    "two-hubs": (
        "a-red g-red g-blue h-blue h-red b-red c-red",
        "gh",
        "a-red g-red g-blue h-blue h-red b-red",
        "a-red g-red g-blue h-blue h-red c-red",
    ),
}


def play(network, is_group, blind_side):
    """Gives the graph, and for each port the taps that its packet passed on the way to b, with whether each saw it."""
    taps, hubs, way, other = NETWORKS[network]
    graph, draw, passed = graph_of(taps, "bc", b=hubs, c=hubs), Random(1), {}
    way, other = way.split(), other.split()
    graph.router_says(-1, [way[-1]], "a", joins=True)
    if blind_side:
        tap = graph.taps[way[blind_side]]
        tap.blind, tap.declares_drops = lambda time: 4 * S < time - T0 < 9 * S, True
    for port in range(20000, 20000 + PACKETS):
        packet = replace(graph.packet("a", "b", src_port=port), dst=GROUP if is_group else graph.host("b"))
        reach = draw.randrange(1, len(way)) if draw.random() < 0.2 else len(way)
        frames = [*enumerate(way[:reach])]
        if is_group and reach >= len(other) - 1:
            frames.append((len(other) - 1, other[-1]))
        for hop, name in frames:
            time = T0 + (port - 20000) * 20 * MS + hop * 5 * MS
            graph.taps[name].hear(time, graph.taps[name].wire(replace(packet, ttl=64 - hop // 2)))
            if name != other[-1]:
                passed.setdefault(port, []).append((name, not graph.taps[name].blind(time)))
    return graph, way, passed


@pytest.mark.parametrize("blind_side", [0, 1, 2], ids=["sound", "blind-way-in", "blind-way-out"])
@pytest.mark.parametrize("is_group", [False, True], ids=["unicast", "multicast"])
@pytest.mark.parametrize("network", NETWORKS)
def test_each_sighting_begins_one_step_and_the_steps_lose_what_wan_does(tmp_path, network, is_group, blind_side):
    graph, way, passed = play(network, is_group, blind_side)
    shown = defaultdict(lambda: defaultdict(Counter))
    for row in analyze(graph, tmp_path):
        if row["flow"] and row["dst_site"] == "b" and row["segment"] != "end_to_end":
            shown[row["flow"]["src_port"]][row["from"] if row["segment"] != "wan" else "wan"] += counts_of(row)
    for port, stops in passed.items():
        wan = shown[port].pop("wan")
        steps = sum(shown[port].values(), Counter())
        assert wan["sent"] == 1 and wan["lost"] == (len(stops) < len(way)), port
        assert steps["lost"] <= wan["lost"] <= steps["lost"] + steps["unknown"] + steps["repeats"], port
        sightings = Counter(name for name, is_seen in stops if is_seen and name != way[-1])
        for name, row in shown[port].items():
            assert row["sent"] <= sightings[name] and (not row["lost"] or name == stops[-1][0]), (port, name)
        for name, count in sightings.items():
            assert shown[port][name]["sent"] + shown[port][name]["repeats"] >= count, (port, name)


def test_lasting_repeats_on_steps_are_no_incident_no_verdict_and_no_blind_tap(start_cluster):
    """The hub turns the group round for c, on a carrier by which the source reaches c too."""
    graph = graph_of("a-red h-red b-red c-red", "bc", b="h", c="h")
    send(graph, "a-red b-red, a-red h-red h-red c-red", "", until=0)
    cluster = start_cluster("sla = [{max_loss_percent = 0.1, min_availability_percent = 99}]\n" + graph.network(), 1)
    replay(cluster, graph)
    steps = [row for row in final_rows(cluster, T0, T0 + 25 * S) if row["from"] == "h-red" and not row["flow"]]
    assert sum(row["repeats"] for row in steps) > 1400 and not any(row["sent"] for row in steps)
    period = {"start": T0 // S, "end": T0 // S + 25}
    assert cluster.get("incidents", **period)["incidents"] == []
    for segment in "wan", "transit":
        lines = cluster.get("report", segment=segment, dst_site="c", **period)["lines"]
        assert any(line["from"] == "h-red" for line in lines)
        for line in lines:
            assert (line["outcome"], line["blind_seconds"]) == ("inconclusive" if line["from"] == "h-red" else "met", 0)


def test_a_datagram_that_the_first_leg_cuts_up_and_tears_is_lost_there_alone():
    graph = graph_of("a-red h-red h-blue b-blue", b="h")
    for tick in range(500):
        packet = replace(graph.packet("a", "b", src_port=5000), payload=graph.random.randbytes(1300))
        for hop, tap in enumerate(graph.taps.values()):
            seen = replace(packet, ttl=64 - hop // 2)
            pieces = fragments(seen, 600) if hop else [ip(seen)]
            pieces = pieces[::2] if hop and tick % 10 == 5 else pieces
            tap.hear(T0 + (20 * tick + 5 * hop) * MS, [ethernet(piece) for piece in pieces])
    lost = counts(graph.analyze()[0], "lost")
    assert lost == {(segment, "a-red"): 50 for segment in ("wan", "end_to_end", "leg")}


def test_an_outage_after_a_failover_that_no_tap_saw_is_on_its_leg():
    graph = graph_of("a-red a-blue h-red h-blue h-green b-green b-blue c-green c-blue", "bc", b="h", c="h")
    dropped = send(graph, "a-red h-red h-green b-green, a-red h-red h-green c-green", "a-blue")
    rows, _ = graph.analyze()
    assert sum(counts(rows, name).get(("leg", "a-blue"), 0) for name in ("lost", "unknown", "repeats")) == dropped


def test_the_rest_of_a_run_that_the_source_dropped_are_no_duplicates_of_a_leg(tmp_path):
    world = Translated(1, {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    way = ["a-h1", "c-h1", "c-h2", "b-h1"]
    for n in range(400):
        packet = world.packet("a", "b", src_port=5000)
        # The source's tap drops the other two of one run, and the last leg loses them.
        for twin in range(3 if n == 200 else 1):
            world.carry(T0 + n * 20 * MS + twin * 50 * US, *[(tap, packet) for tap in way[: 3 if twin else 4]])
    source = world.taps["a-h1"]
    source.blind = lambda time: 0 < time - T0 - 4 * S < MS
    source.declares_drops = source.format.pcapng = True
    world.chatter(T0 - S + 3 * MS, T0 + 12 * S)
    assert not [(row["segment"], row["from"]) for row in analyze(world, tmp_path) if row["duplicates"]]
