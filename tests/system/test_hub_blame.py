"""A hub, or the carrier next to it, is blamed only for what it dropped."""

import subprocess
from dataclasses import replace
from pathlib import Path

import pytest
from frames import TUNNELS, ethernet, ip
from harness import sojourn, wait_for
from players import analyze
from random_ways import GROUP
from taps import MS, S, T0
from test_hub_order import SIMULATE
from test_ways import counts, graph_of, send
from translated import Translated

THROUGH_H = "a-red h-red1 h-red2 b-red"


def lost_on_steps(graph):
    return {key: count for key, count in counts(graph.analyze()[0], "lost").items() if key[0] in ("leg", "transit")}


def captures_of(graph):
    return {name: tap.pcap() for name, tap in graph.taps.items()}


def in_a_tunnel(graph, outer_ttls, inner_ttls):
    """From site a to site b, with one of each hop limit for each tap. None is for a tap outside the tunnel."""

    def wire(outer_ttl, inner_ttl, packet):
        inner = ip(replace(packet, ttl=inner_ttl))
        if outer_ttl is None:
            return [ethernet(inner)]
        outer = bytearray(TUNNELS["gre"](inner, [graph.host("a"), graph.host("b")]))
        outer[8] = outer_ttl
        return [ethernet(bytes(outer))]

    for name, outer_ttl, inner_ttl in zip(THROUGH_H.split(), outer_ttls, inner_ttls):
        tap = graph.taps[name]
        tap.wire = lambda packet, own=tap.wire, ttls=(outer_ttl, inner_ttl): (
            wire(*ttls, packet) if packet.dst == graph.host("b") else own(packet)
        )


def check_a_hubs_drops_in_a_tunnel(outer_ttls, inner_ttls):
    graph = graph_of(THROUGH_H, b="h")
    in_a_tunnel(graph, outer_ttls, inner_ttls)
    dropped = send(graph, THROUGH_H, "a-red h-red1", graph.host("b"))
    assert lost_on_steps(graph) == {("transit", "h-red1"): dropped}


@pytest.mark.parametrize(
    "outer_ttls, inner_ttls",
    [
        ((255, 252, 251, 248), (63, 63, 63, 63)),
        ((255, 255, 254, 254), (127, 127, 127, 127)),
        ((255, 252, 255, 252), (63, 63, 62, 62)),
        ((64, 64, 64, 64), (64, 64, 63, 63)),
        ((255, 255, None, None), (254, 254, 253, 253)),
        ((255, 252, None, None), (123, 123, 122, 122)),
        ((None, None, 64, 61), (127, 127, 126, 126)),
        ((None, None, 255, 252), (127, 127, 126, 126)),
        ((60, 57, None, None), (127, 127, 126, 126)),
    ],
    ids=[
        "routes",
        "routes-on-plain-lines",
        "renews",
        "renews-on-plain-lines",
        "ends",
        "ends-far-away",
        "begins",
        "begins-with-more-hops",
        "ends-with-more-hops",
    ],
)
def test_a_hubs_drops_are_its_own_whatever_it_does_to_a_tunnel(outer_ttls, inner_ttls):
    check_a_hubs_drops_in_a_tunnel(outer_ttls, inner_ttls)


def test_a_hub_whose_way_out_is_untapped_is_not_blamed_for_the_next_leg():
    graph = graph_of("a-red h-red b-blue", b="h")
    dropped = send(graph, "a-red h-red b-blue", "a-red h-red", graph.host("b"))
    rows, _ = graph.analyze()
    assert counts(rows, "unknown")["transit", "h-red"] == dropped == counts(rows, "lost")["wan", "a-red"]
    assert lost_on_steps(graph) == {}


def test_a_hub_that_turns_packets_round_on_one_carrier_has_its_own_drops():
    graph = graph_of("a-red h-red b-red", b="h")
    dropped = send(graph, "a-red h-red h-red b-red", "a-red h-red", graph.host("b"))
    assert lost_on_steps(graph) == {("transit", "h-red"): dropped}


def test_a_hub_whose_clock_is_off_has_the_steps_of_an_idle_paths_first_packets():
    graph = graph_of("a-red h-red h-blue b-blue", b="h")
    for tap in "h-red", "h-blue":
        graph.taps[tap].stamp = lambda time: time - 600 * MS
    way = "a-red h-red h-blue b-blue".split()
    graph.flow("a", graph.host("b"), 30, lambda second: [way] if second > 10.4 else [])
    sent = counts(graph.analyze()[0], "sent")
    assert sent["leg", "h-blue"] == sent["wan", "a-red"]


@pytest.mark.parametrize("receivers", ["b", "bc"])
def test_a_group_that_moves_to_a_hubs_dead_exit_is_lost_neither_in_the_hub_nor_on_its_old_carrier(receivers):
    graph = graph_of("a-red h-red h-blue b-red b-blue c-red", receivers, b="h")
    others = ", a-red c-red" * ("c" in receivers)
    dropped = send(graph, "a-red b-red" + others, "a-red h-red h-blue" + others, until=99)
    rows, _ = graph.analyze()
    lost = counts(rows, "lost")
    assert lost["wan", "a-red"] == dropped and lost["leg", "h-blue"] >= (dropped if receivers == "b" else 1)
    assert ("transit", "h-red") not in lost
    assert ("leg", "a-red") not in lost


def test_two_truths_a_receiving_hub_drops_a_group_that_has_just_moved_to_it_or_the_direct_leg_does():
    """No router's message is seen, and one frame at the hub is both its own copy and the receiver's."""
    moved, cut = (graph_of("a-red h-red h-blue b-red b-blue", "bh", b="h") for _ in range(2))
    for graph in moved, cut:
        graph.random.randrange = lambda *limits: limits[0] // 2  # No jitter, which would take other random numbers.
    send(moved, "a-red b-red, a-red h-red", "a-red h-red, a-red h-red")
    send(cut, "a-red b-red, a-red h-red", "a-red, a-red h-red")
    assert captures_of(moved) == captures_of(cut) and set(lost_on_steps(cut)) == {("leg", "a-red")}


def test_a_mirrors_copy_puts_no_loss_on_the_leg_after_a_hub():
    mix = Path(__file__).parent / "mended_mixes/hub-twins-or-copies-242001871.toml"
    table = sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0, check=False).stdout
    assert "1 runs:" in table and "false_loss" not in table and "missed_loss" not in table


@pytest.mark.skipif(not SIMULATE.exists(), reason="`make everything` builds the simulation")
@pytest.mark.parametrize("seed", ["131000539", "131000597", "530000082", "152", "236", "7019", "131000148"])
def test_legs_count_and_decide_the_packets_behind_a_firewall(seed):
    subprocess.run([SIMULATE, "--mode", "routes", "--seeds", seed], check=True, timeout=300)


@pytest.mark.skipif(not SIMULATE.exists(), reason="`make everything` builds the simulation")
def test_a_twin_that_a_hub_saw_before_the_packet_left_does_not_deliver_it():
    done = subprocess.run([SIMULATE, "--mode", "routes", "--seeds", "131000066"], capture_output=True, text=True)
    broken = [line for line in (done.stdout + done.stderr).splitlines() if " breaks " in line]
    assert "rows read" in done.stdout and all(line.endswith("packets undecided") for line in broken)


@pytest.mark.skipif(not SIMULATE.exists(), reason="`make everything` builds the simulation")
@pytest.mark.parametrize("seed", ["7007", "7025", "131000396", "550000526", "550000909"])
def test_a_group_beside_a_hub_is_lost_and_counted_on_no_other_way_than_its_own(seed):
    subprocess.run([SIMULATE, "--mode", "routes", "--seeds", seed], check=True, timeout=300)


@pytest.mark.skipif(not SIMULATE.exists(), reason="`make everything` builds the simulation")
@pytest.mark.parametrize("seed", ["530000167", *(f"131000{end}" for end in (147, 282, 387, 422, 459, 488, 599))])
def test_each_count_lies_in_its_range_while_one_side_of_a_hub_is_down(seed):
    subprocess.run([SIMULATE, "--mode", "routes", "--seeds", seed], check=True, timeout=300)


def test_a_hubs_way_out_is_no_end_of_a_groups_path_though_its_tap_is_back_first():
    graph = graph_of("a-red h-red h-blue b-blue", "bh", b="h")
    for name, back in ("h-blue", 11.2), ("h-red", 11.5):
        tap = graph.taps[name]
        tap.blind, tap.declares_drops = lambda time, back=back: 10 < (time - T0) / S < back, True
    graph.flow("a", GROUP, 300, lambda _: ["a-red h-red h-blue b-blue".split()])
    rows = [row for row in graph.analyze()[0] if row["dst_site"] == "h"]
    assert {tap for row in rows for tap in row["to"]} == {"h-red"}


def test_a_groups_provisional_rows_do_not_end_at_a_hubs_way_out_while_its_way_in_is_late(start_cluster):
    graph = graph_of("a-red h-red h-blue b-blue", "bh", b="h")
    graph.flow("a", GROUP, 30, lambda _: ["a-red h-red h-blue b-blue".split()])
    cluster = start_cluster(graph.network(), 1)
    graph.write(cluster.dir.parent)
    for name in "a-red", "h-blue", "b-blue":
        cluster.run(name, "--read", cluster.dir.parent / f"{name}.pcap").wait(120)

    def rows():
        return cluster.rows(src_site="a", dst_site="h", segment="wan", start=T0 // S + 5, end=T0 // S + 15)

    wait_for(lambda: sum(row["delivered"] for row in rows()) > 250, 60)
    assert not any(row["to"] or row["delay_us"] for row in rows())


def test_a_hubs_nat_hides_no_outage_of_the_last_leg_while_the_source_is_blind(tmp_path):
    world = Translated(1, {"a": "h1", "b": "h1", "c": "h1 h2"}, {"a": 'via = ["c"]'})
    source = world.taps["a-h1"]
    source.blind, source.declares_drops = lambda time: 2 * S < time - T0 < 16 * S, True
    for n in range(1800):
        private, answer = world.packet("a", "b", src_port=5000), world.packet("b", "a", dst_port=5000)
        public, public_answer = replace(private, dst="198.51.2.1"), replace(answer, src="198.51.2.1")
        way = ("a-h1", public), ("c-h1", public), ("c-h2", private), ("b-h1", private)
        world.carry(T0 + n * 10 * MS, *way[: 3 if 700 <= n < 1100 else 4])
        back = ("b-h1", answer), ("c-h2", answer), ("c-h1", public_answer), ("a-h1", public_answer)
        world.carry(T0 + n * 10 * MS, *back)
    world.chatter(T0 - S, T0 + 22 * S)
    rows = [row for row in analyze(world, tmp_path) if not row["flow"]]
    sent, lost, unknown = (counts(rows, name).get(("leg", "c-h2"), 0) for name in ("sent", "lost", "unknown"))
    assert sent == 1800 and lost + unknown == 400 and lost > 150
    assert ("transit", "c-h1") not in counts(rows, "lost")


def test_a_thinned_way_back_across_a_bridging_hub_has_a_row_in_each_second():
    graph = graph_of("a-red a-blue h-red h-blue b-red b-blue", b="h")
    text = graph.network().replace("link_mbps = 2000", "link_mbps = 10").replace("one_in = 1\n", 'one_in = "auto"\n')
    graph.network = lambda: text
    for tap in graph.taps.values():
        tap.rewrite = lambda packet: replace(packet, ttl=64)
    for way, per_second in ("a-red h-red h-blue b-blue", 500), ("a-blue h-blue h-red b-red", 2):
        graph.flow("a", graph.host("b"), per_second, lambda _: [way.split()])
    seconds = {row["time"] for row in graph.analyze()[0] if (row["segment"], row["from"]) == ("transit", "h-blue")}
    assert seconds >= set(range(T0 // S + 6, T0 // S + 24))


def test_a_thinned_way_that_turns_at_a_hubs_exit_has_a_row_in_each_second():
    graph = graph_of("a-red a-blue h-red h-blue b-blue", b="h")
    text = graph.network().replace("link_mbps = 2000", "link_mbps = 10").replace("one_in = 1\n", 'one_in = "auto"\n')
    graph.network = lambda: text
    for way, per_second in ("a-red h-red h-blue b-blue", 500), ("a-blue h-blue h-blue b-blue", 2):
        graph.flow("a", graph.host("b"), per_second, lambda _: [way.split()])
    seconds = {row["time"] for row in graph.analyze()[0] if (row["segment"], row["from"]) == ("transit", "h-blue")}
    assert seconds >= set(range(T0 // S + 6, T0 // S + 24))


def drop_beside_a_turn_for_another_receiver(taps_passed):
    graph, drops = graph_of("a-red h-red h-blue b-blue b-red c-red", "bc", b="h", c="h"), []
    way = "a-red h-red h-blue b-blue".split()

    def branches_at(second):
        drops.append(2 < second < 24 and graph.random.random() < 0.05)
        return [way[: taps_passed if drops[-1] else 4], "a-red h-red h-red c-red".split()]

    graph.flow("a", GROUP, 30, branches_at)
    return graph, sum(drops)


@pytest.mark.parametrize("taps_passed, step", [(2, ("transit", "h-red")), (3, ("leg", "h-blue"))])
def test_a_groups_drops_keep_their_step_though_the_hub_turns_it_round_for_another_receiver(taps_passed, step):
    graph, dropped = drop_beside_a_turn_for_another_receiver(taps_passed)
    graph.router_says(-1, ["b-blue"], "a", joins=True)
    assert lost_on_steps(graph) == {step: dropped}


def test_with_no_join_heard_a_hubs_copy_that_could_reach_the_receiver_may_be_the_one_that_was_lost():
    graph, dropped = drop_beside_a_turn_for_another_receiver(2)
    rows = graph.analyze()[0]
    assert counts(rows, "lost") == {("wan", "a-red"): dropped, ("end_to_end", "a-red"): dropped}
    assert counts(rows, "unknown") == {("leg", "a-red"): dropped}
    assert counts(rows, "repeats") == {("transit", "h-red"): dropped, ("leg", "h-red"): dropped}
