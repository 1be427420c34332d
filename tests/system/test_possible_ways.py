"""A group's steps where several ways fit its sightings, and what the network file can say to leave one."""

from dataclasses import replace

import pytest
from frames import plain
from players import final_rows, replay
from random_ways import FAILS, GROUP, MENDS
from taps import MS, S, T0
from test_ways import counts, graph_of, send

DIRECT, THROUGH = "a-red b-red".split(), "a-red h-red h-red b-red".split()
FOR_C = "a-red h-red h-red c-red".split()


def one_cloud(way, fed_by="", taps_passed=None):
    """All sites share one carrier, on which the hub turns the group round for c. `way` is b's."""
    graph, drops = graph_of("a-red h-red b-red c-red", "bc", b="h", c="h"), []
    graph.extra_settings += fed_by and f'fed_by = {{ b = ["{fed_by}"] }}\n'

    def branches_at(second):
        drops.append(taps_passed is not None and FAILS < second < MENDS and graph.random.random() < 0.2)
        return [way[:taps_passed] if drops[-1] else way, FOR_C]

    graph.flow("a", GROUP, 30, branches_at)
    return graph, len(drops), sum(drops)


def on_steps(rows, name):
    return {key: count for key, count in counts(rows, name).items() if key[0] in ("leg", "transit")}


def reasons(rows):
    return {cause["reason"] for row in rows if row["dst_site"] == "b" for cause in row["unknown_because"]}


def test_a_hubs_copies_on_the_sources_carrier_are_repeats_and_wan_keeps_the_loss():
    graph, sent, dropped = one_cloud(THROUGH, taps_passed=3)
    rows = graph.analyze()[0]
    assert dropped > 50 and counts(rows, "lost")["wan", "a-red"] == dropped
    assert on_steps(rows, "sent") == {("leg", "a-red"): sent}
    assert on_steps(rows, "unknown") == {("leg", "a-red"): dropped} and on_steps(rows, "lost") == {}
    assert on_steps(rows, "repeats") == {("transit", "h-red"): sent, ("leg", "h-red"): sent}
    assert reasons(rows) == {"way_unknown"}
    assert not any(row["delay_us"] for row in rows if (row["dst_site"], row["segment"]) == ("b", "leg"))


@pytest.mark.parametrize(
    "way, fed_by, steps",
    [
        (DIRECT, "source", [("leg", "a-red")]),
        (THROUGH, "h", [("leg", "a-red"), ("transit", "h-red"), ("leg", "h-red")]),
    ],
    ids=["direct", "through"],
)
def test_fed_by_puts_each_drop_on_its_own_step(way, fed_by, steps):
    graph, sent, dropped = one_cloud(way, fed_by, len(way) - 1)
    rows = graph.analyze()[0]
    assert on_steps(rows, "sent") == dict.fromkeys(steps, sent)
    assert on_steps(rows, "lost") == {steps[-1]: dropped}
    assert on_steps(rows, "repeats") == {} and reasons(rows) == set()


def test_a_hub_that_is_declared_to_feed_a_receiver_and_sends_nothing_is_not_blamed():
    graph, drops = graph_of("a-red h-red b-red", "bh", b="h"), []
    graph.extra_settings += 'fed_by = { b = ["h"] }\n'

    def branches_at(second):
        drops.append(second > 2 and graph.random.random() < 0.1)
        return [DIRECT[: 2 - drops[-1]], ["a-red", "h-red"]]

    graph.flow("a", GROUP, 30, branches_at)
    rows = graph.analyze()[0]
    assert on_steps(rows, "lost") == {("leg", "a-red"): sum(drops)}
    assert on_steps(rows, "sent") == {("leg", "a-red"): len(drops)}


def test_each_copy_of_a_group_that_a_hub_sends_over_two_circuits_has_its_leg():
    graph = graph_of("a-red:1 h-red:1 h-blue:2 b-blue:2 h-green:3 b-green:3", b="h")
    delays_ms = {"a-red": 0, "h-red": 10, "h-blue": 10.1, "h-green": 10.1, "b-blue": 20, "b-green": 25}
    for tick in range(500):
        hear(graph, replace(graph.packet("a", "b", src_port=5000), dst=GROUP), 40 * tick, delays_ms)
    steps = [("leg", "a-red"), ("transit", "h-red"), ("leg", "h-blue"), ("leg", "h-green")]
    assert on_steps(graph.analyze()[0], "sent") == dict.fromkeys(steps, 500)


def hear(graph, packet, at_ms, delays_ms):
    """The hub routes it from the first of its taps to the others."""
    for index, (name, delay_ms) in enumerate(delays_ms.items()):
        tap = graph.taps[name]
        tap.hear(T0 + round((at_ms + delay_ms) * MS), tap.wire(replace(packet, ttl=64 - (index > 1))))


@pytest.mark.parametrize("gap_ms, name", [(5, "repeats"), (500, "sent")])
def test_a_groups_identical_packets_are_repeats_unless_their_times_tell_them_apart(gap_ms, name):
    graph = graph_of("a-red h-red h-blue b-blue", b="h")
    delays_ms = {"a-red": 0, "h-red": 10, "h-blue": 10.1, "b-blue": 20}
    for tick in range(500):
        packet = replace(graph.packet("a", "b", src_port=5000), dst=GROUP)
        for twin in range(2 if tick % 10 == 0 else 1):
            hear(graph, packet, 40 * tick + twin * gap_ms, delays_ms)
    rows = graph.analyze()[0]
    for step in ("leg", "a-red"), ("transit", "h-red"), ("leg", "h-blue"):
        assert {fate: counts(rows, fate).get(step, 0) for fate in ("sent", "repeats")} == {
            "sent": 550 if name == "sent" else 450,
            "repeats": 100 if name == "repeats" else 0,
        }


def test_lasting_repeats_make_no_incident_and_break_no_sla(start_cluster):
    graph, sent, _ = one_cloud(THROUGH)
    graph.chatter(T0 + 32 * S, T0 + 66 * S)
    cluster = start_cluster(f"sla = [{{max_loss_percent = 1, max_p99_delay_ms = 100}}]\n{graph.network()}", 1)
    replay(cluster, graph)
    assert (
        on_steps([row for row in final_rows(cluster, T0, T0 + 60 * S) if not row["flow"]], "repeats")["leg", "h-red"]
        == sent
    )
    minute = {"start": T0 // S, "end": T0 // S + 60}
    assert cluster.get("incidents", **minute)["incidents"] == []
    lines = cluster.get("report", dst_site="b", **minute)["lines"]
    outcomes = {(line["from"], line["carrier"]): (line["loss_outcome"], line["delay_outcome"]) for line in lines}
    assert outcomes == {
        ("a-red", None): ("met", "met"),
        ("a-red", "red"): ("met", "inconclusive"),
        ("h-red", "red"): ("inconclusive", "inconclusive"),
    }


def test_a_hubs_second_copy_for_a_hand_off_that_has_joined_is_on_its_leg():
    graph = graph_of("a-red h-red h-green h-blue b-green b-blue c-green c-blue", "bc", b="h", c="h")
    graph.router_says(-1, ["b-green"], "a", joins=True)
    graph.router_says(FAILS - 0.04, ["b-blue"], "a", joins=True)
    usual = "a-red h-red h-green b-green, a-red h-red h-green c-green"
    dropped = send(graph, usual, usual + ", a-red h-red h-blue", until=99)
    rows, _ = graph.analyze()
    assert sum(counts(rows, name).get(("leg", "h-blue"), 0) for name in ("sent", "repeats")) == dropped


def leg_delays(rows, probe):
    """How many of the legs from that probe were timed, and the longest in milliseconds."""
    on_it = (row for row in rows if (row["dst_site"], row["segment"], row["from"]) == ("b", "leg", probe))
    delays = [row["delay_us"] for row in on_it if row["delay_us"]]
    return sum(one["count"] for one in delays), round(max(one["max"] for one in delays) / 1000)


@pytest.mark.parametrize(
    "every, delay_ms, is_timed",
    [(100, 20, False), (100, 40, True), (2, 20, True)],
    ids=["rare-with-the-hubs-delay", "rare-with-its-own-delay", "common"],
)
def test_a_packet_that_skips_a_hub_has_no_delay_if_the_hub_may_have_missed_both_its_sides(every, delay_ms, is_timed):
    graph = graph_of("a-red h-red b-red", b="h")
    for tick in range(500):
        stops = [("a-red", 0, 64), ("h-red", 10, 64), ("h-red", 10.1, 63), ("b-red", 20, 63)]
        packet = graph.packet("a", "b", src_port=5000)
        for name, after_ms, ttl in [stops[0], ("b-red", delay_ms, 63)] if tick % every == 1 else stops:
            graph.taps[name].hear(T0 + round((40 * tick + after_ms) * MS), plain(replace(packet, ttl=ttl)))
    rows = graph.analyze()[0]
    assert on_steps(rows, "sent")["leg", "a-red"] == 500 and reasons(rows) == set()
    assert leg_delays(rows, "a-red") == ((500, delay_ms) if is_timed else (500 - 500 // every, 10))


def test_a_carrier_that_floods_a_group_to_a_hub_leaves_the_direct_leg_its_delay():
    graph = graph_of("a-red h-red b-red", b="h")
    sent = send(graph, "a-red b-red, a-red h-red", "a-red b-red, a-red h-red")
    rows = graph.analyze()[0]
    assert on_steps(rows, "repeats") == {} and leg_delays(rows, "a-red") == (sent, 10)
