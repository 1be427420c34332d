"""A loss is on the leg, carrier or hub that dropped the packet, or on none."""

from collections import Counter
from dataclasses import replace
from itertools import product
from random import Random

import pytest
from frames import TUNNELS, carried, ethernet, ip
from random_ways import FAILS, GROUP, MENDS, TWISTS, Graph, counts_of, outcome_of, places_enough
from taps import MS, S, T0

# The later ones each showed a fault that the first twelve do not.
CHECKED_SEEDS = [*range(12), 15, 151, 170, 219, 223, 264, 315, 322, 381, 506, 3001, 3143, 50015]
CHECKED_SEEDS += [50330, 50357, 50483, 50498, 50539, 50688, 60017, 70044, 70079, 70104, 70236, 70420, 70471, 70494]
CHECKED_SEEDS += [900612, 900742, 900873, 901659, 920147, 1100777, 2300733, 2300025, 2300597, 2300984, 2301949]
CHECKED_SEEDS += [901647, 1100218, 10911497]
TWO_HUBS = "a-red:1 g-red1:1 g-red2:2 b-red:2 a-blue:3 h-blue1:3 h-blue2:4 b-blue:4"


def graph_of(taps, receivers="", **via):
    """A tap is written NAME, or NAME:CIRCUIT. Site a is the source."""
    circuits = dict(tap.partition(":")[::2] for tap in taps.split())
    sites = sorted({tap[0] for tap in circuits})
    return Graph({site: list(via.get(site, "")) for site in sites}, circuits, list(receivers or "b"))


def send(graph, usual, faulty, to=GROUP, until=MENDS, ttl=64):
    """Branches are parted by commas. Gives how many packets took the faulty ones."""
    taken = Counter()

    def branches_at(second):
        branches = faulty if FAILS < second < until else usual
        taken[branches] += 1
        return [branch.split() for branch in branches.split(",")]

    graph.flow("a", to, 30, branches_at, ttl)
    return taken[faulty]


def counts(rows, name, to="b"):
    """By segment and first probe."""
    total = Counter()
    for row in rows:
        total[row["segment"], row["from"]] += counts_of(row)[name] * (row["dst_site"] == to)
    return dict(+total)


@pytest.mark.parametrize("seed", CHECKED_SEEDS)
def test_a_random_network_has_no_wrong_row(seed):
    outcome = outcome_of(seed)
    assert outcome.faults == {} and places_enough([outcome]), outcome.story


@pytest.mark.parametrize("seed", [1200037, 1200056])
def test_a_receiver_that_restarts_in_an_outage_counts_no_copy_that_was_not_for_it(seed):
    outcome = outcome_of(seed, "restart")
    assert outcome.faults == {}, outcome.story


@pytest.mark.parametrize("seed", range(6))
def test_a_paths_counts_owe_nothing_to_other_receivers_and_are_those_of_unicast(seed):
    outcome = outcome_of(seed, compares=True)
    assert outcome.faults == {}, outcome.story


@pytest.mark.parametrize(
    "seed, twist",
    [
        *product([60000, 60050, *range(8200000, 8200012)], TWISTS),
        (60018, "low-ttl"),
        (60026, "blind-tap"),
        (60034, "blind-tap"),
        (8200040, "blind-tap"),
        (9500036, "no-pim"),
        (10910146, "no-pim"),
        (10910300, "no-pim"),
        (10910190, "low-ttl"),
        (8200083, "restart"),
        (10920035, "restart"),
        (8200149, "restart"),
        (910354, "1-in-16"),
        (920030, "1-in-16"),
        (8200016, "blind-tap"),
        (8200055, "blind-tap"),
        (8200114, "blind-tap"),
    ],
)
def test_nor_has_one_with_a_twist(seed, twist):
    outcome = outcome_of(seed, twist)
    assert outcome.faults == {}, outcome.story


@pytest.mark.parametrize("seed", [8200044, 8200107])
def test_a_receiver_that_moves_between_circuits_with_no_join_has_its_drops_on_their_own_step(seed):
    outcome = outcome_of(seed, "no-pim")
    assert outcome.faults == {} and outcome.placed == outcome.dropped > 0, outcome.story


@pytest.mark.parametrize("seed", [9500050, 9500058])
def test_what_a_hub_sends_into_a_receivers_own_circuit_is_lost_though_its_probes_have_restarted(seed):
    outcome = outcome_of(seed, "restart")
    # They are off for the first quarter of the outage.
    assert outcome.faults == {} and outcome.placed > 0.72 * outcome.dropped > 0, outcome.story


def test_a_copy_for_another_receiver_is_not_lost_when_the_receivers_own_stops():
    graph = graph_of("a-edge a-red a-blue b-red b-blue c-blue", "bc")
    stopped = send(graph, "a-edge a-red b-red, a-edge a-blue c-blue", "a-edge a-blue c-blue")
    assert counts(graph.analyze()[0], "lost") == {("end_to_end", "a-edge"): stopped}


@pytest.mark.parametrize(
    "taps, receivers, usual",
    [
        ("a-red a-blue b-red b-blue", "b", "a-red b-red"),
        ("a-red:1 a-blue:2 b-red:1 b-blue:2 c-red:1", "bc", "a-red b-red"),
        ("a-blue b-red c-blue", "bc", "a-blue b-red"),
    ],
    ids=["the-only-receiver", "its-own-circuit", "carriers-meet"],
)
def test_a_copy_that_may_be_the_receivers_is_lost_though_no_tap_saw_it_joined(taps, receivers, usual):
    graph = graph_of(taps, receivers)
    dropped = send(graph, usual, "a-blue")
    assert counts(graph.analyze()[0], "lost")["wan", "a-blue"] == dropped


def test_a_copy_that_changed_carriers_is_lost_while_the_window_shows_that_and_then_may_be_anothers():
    graph = graph_of("a-red a-blue b-red c-blue", "bc")
    dropped = send(graph, "a-blue b-red", "a-blue")
    rows, _ = graph.analyze()
    lost, repeats = (counts(rows, name)["wan", "a-blue"] for name in ("lost", "repeats"))
    assert lost > 120 and lost + repeats == dropped
    assert {why["reason"] for row in rows if row["dst_site"] == "b" for why in row["unknown_because"]} == {
        "way_unknown"
    }


@pytest.mark.parametrize("last_leg, transit", [("h-blue b-blue", "lost"), ("h-red b-red", None)])
def test_a_carrier_does_not_lose_what_a_hub_may_have_dropped(last_leg, transit):
    graph = graph_of("a-red h-red h-blue b-red b-blue", b="h")
    dropped = send(graph, f"a-red h-red {last_leg}", "a-red h-red")
    lost = counts(graph.analyze()[0], "lost")
    assert lost["wan", "a-red"] == dropped and ("leg", "a-red") not in lost
    assert not transit or lost["transit", "h-red"] == dropped


@pytest.mark.parametrize("is_multicast, receivers", list(product([False, True], ["b", "bg"])))
def test_copies_through_two_hubs_each_have_their_own_loss(is_multicast, receivers):
    graph = graph_of(TWO_HUBS, receivers, b="gh")
    blue = "a-blue h-blue1 h-blue2 b-blue"
    to = GROUP if is_multicast else graph.host("b")
    dropped = send(graph, f"a-red g-red1 g-red2 b-red, {blue}", f"a-red, {blue}", to)
    # Traffic on each circuit alone shows that the source's taps do not see each other's frames.
    for back in ("b-red g-red2 g-red1 a-red", "b-blue h-blue2 h-blue1 a-blue"):
        graph.flow("b", graph.host("a"), 30, lambda _: [back.split()])
    rows, _ = graph.analyze()
    assert counts(rows, "lost") == {("wan", "a-red"): dropped, ("leg", "a-red"): dropped}
    assert counts(rows, "tap_missed_packets") == {}


def check_a_copy_that_waits(taps, hubs, wait_ms):
    graph = graph_of(taps, b=hubs)
    red, blue = ([tap for tap in graph.taps if carrier in tap] for carrier in ("red", "blue"))
    for tap in blue:
        graph.taps[tap].stamp = lambda time: time + wait_ms * MS
    drops = []

    def branches_at(_):
        drops.append(graph.random.random() < 0.1)
        return [red[:1] if drops[-1] else red, blue]

    graph.flow("a", graph.host("b"), 100, branches_at)
    assert counts(graph.analyze()[0], "lost").get(("leg" if hubs else "wan", "a-red")) == sum(drops)


def test_a_packet_that_a_hub_sends_back_is_lost_on_the_circuit_that_it_then_takes():
    graph = graph_of("a-edge a-red:1 h-red:1 h-blue:2 b-blue:2 a-green:3 b-green:3", a="h")
    detour = "a-edge a-red h-red h-red a-red a-green"
    dropped = send(graph, f"{detour} b-green", detour, graph.host("b"), until=FAILS + 0.5)
    rows, warnings = graph.analyze()
    assert {key: lost for key, lost in counts(rows, "lost").items() if key[0] == "leg"} == {("leg", "a-green"): dropped}
    assert "though their circuits" not in warnings


def test_a_low_ttl_that_was_enough_hides_no_outage():
    graph = graph_of("a-red b-red")
    dropped = send(graph, "a-red b-red", "a-red", ttl=16)
    assert counts(graph.analyze()[0], "lost")["wan", "a-red"] == dropped


def test_the_last_receivers_leave_is_no_loss_inside_the_source():
    graph = graph_of("a-edge a-red b-red b-edge")
    unwanted = send(graph, "a-edge a-red b-red b-edge", "a-edge", until=99)
    graph.hosts_leave(FAILS - 1, "b")
    rows, _ = graph.analyze()
    assert counts(rows, "lost") == {}
    assert counts(rows, "left_group")["egress", "a-edge"] == unwanted


def test_many_other_groups_leaves_hide_no_outage():
    graph = graph_of("a-red b-red b-edge")
    dropped = send(graph, "a-red b-red b-edge", "a-red", until=99)
    for number in range(800):
        graph.hosts_leave(FAILS - 1, "b", f"239.1.{100 + number // 250}.{number % 250}")
    assert counts(graph.analyze()[0], "lost")["wan", "a-red"] == dropped


def test_a_prune_stands_once_its_circuit_is_idle():
    graph = graph_of("a-edge a-red:1 a-blue:2 b-red:1 b-blue:2 c-red:1", "bc")
    send(graph, "a-edge a-blue b-blue, a-edge a-red c-red", "a-edge a-red c-red", until=99)
    graph.router_says(FAILS, ["b-blue"], "a", joins=False)
    assert counts(graph.analyze()[0], "lost") == {}


def test_a_routers_join_does_not_end_the_hosts_leave():
    graph = graph_of("a-red b-red b-edge")
    unwanted = send(graph, "a-red b-red b-edge", "a-red b-red", until=99)
    graph.hosts_leave(FAILS - 1, "b")
    graph.router_says(FAILS + 2, ["b-red"], "a", joins=True)
    rows, _ = graph.analyze()
    assert counts(rows, "lost") == {}
    assert counts(rows, "left_group")["ingress", "b-red"] == unwanted


@pytest.mark.parametrize("carrier, flags", [("blue", 4), ("red", 5)], ids=["another-circuit", "the-shared-tree"])
def test_a_prune_elsewhere_does_not_undo_a_join(carrier, flags):
    graph = graph_of("a-red a-blue b-red b-blue")
    dropped = send(graph, "a-red b-red", f"a-{carrier}", until=99)
    graph.router_says(FAILS - 2, [f"b-{carrier}"], "a", joins=True)
    graph.router_says(FAILS - 1.9, ["b-red"], "a", joins=False, flags=flags)
    assert counts(graph.analyze()[0], "lost")["wan", f"a-{carrier}"] == dropped


def test_behind_a_nat_a_packet_that_reaches_the_hub_in_the_next_second_has_its_steps():
    graph = graph_of("a-red h-red h-blue b-blue", b="h")
    for tap in ("h-red", "h-blue", "b-blue"):
        graph.taps[tap].rewrite = lambda packet: replace(packet, src="10.1.9.9")
    for _ in range(10):
        send(graph, "a-red h-red h-blue b-blue", "", graph.host("b"), until=0)
    sent = counts(graph.analyze()[0], "sent")
    assert sent["transit", "h-red"] == sent["leg", "h-blue"] == sent["wan", "a-red"]


def test_a_carrier_loses_none_of_another_receivers_copies_before_it_is_joined():
    graph = graph_of("a-red a-blue b-red b-blue c-blue", "bc")
    for second, tap, joins in ((-1, "b-red", True), (15.5, "b-blue", True), (15.6, "b-red", False)):
        graph.router_says(second, [tap], "a", joins)

    def branches_at(second):
        own = "a-red b-red" if second < FAILS else "a-red" if second < 15.55 else "a-blue b-blue"
        return [own.split(), ["a-blue", "c-blue"]]

    graph.flow("a", GROUP, 30, branches_at)
    lost = counts(graph.analyze()[0], "lost")
    assert lost["wan", "a-red"] > 120 and ("wan", "a-blue") not in lost


def test_after_a_leave_a_source_that_goes_on_sending_has_its_own_loss():
    graph = graph_of("a-edge a-red b-red b-edge c-red", "bc")
    graph.hosts_leave(FAILS - 2, "b")
    drops = []

    def branches_at(second):
        drops.append(FAILS < second < MENDS and graph.random.random() < 0.3)
        ways = ["a-edge a-red c-red"] + ["a-edge a-red b-red b-edge"] * (second < FAILS - 2)
        return [["a-edge"]] if drops[-1] else [way.split() for way in ways]

    graph.flow("a", GROUP, 30, branches_at)
    assert counts(graph.analyze()[0], "lost") == {("egress", "a-edge"): sum(drops)}


def test_a_carrier_that_fails_one_way_delivers_none_of_the_others_copies():
    graph = graph_of("a-red a-blue b-red b-blue")
    dropped = send(graph, "a-red b-red, a-blue b-blue", "a-red, a-blue b-blue", graph.host("b"), until=99)
    graph.flow("b", graph.host("a"), 30, lambda _: [["b-red", "a-red"]])
    rows = [row for row in graph.analyze()[0] if row["time"] >= T0 // S + FAILS + 4]
    red = sum((counts_of(row) for row in rows if (row["segment"], row["from"]) == ("wan", "a-red")), Counter())
    assert red["sent"] == red["lost"] and red["lost"] + red["repeats"] > 0.7 * dropped


def esp(datagram, ends):
    return carried(ends, 50, b"\0\0\x10\0" + Random(datagram).randbytes(len(datagram) + 20))


WRAPPINGS = {
    "gre": TUNNELS["gre"],
    "vxlan": TUNNELS["vxlan"],
    "esp": esp,
    "pim-register": lambda datagram, ends: carried(ends, 103, b"\x21\0\0\0\0\0\0\0" + datagram),
    "amt": lambda datagram, ends: carried(ends, 17, b"\6\0" + datagram, 2268),
}
ENDS = {
    "outside": ("192.0.2.1", "192.0.2.2"),
    "sites": ("10.1.0.1", "10.2.0.1"),
    "the-carriers-group": ("192.0.2.1", "232.9.9.9"),
    "an-unlisted-group": ("10.1.0.1", "239.9.9.9"),
    "its-own-addresses": ("10.1.0.9", GROUP),
    "its-own-group": ("192.0.2.1", GROUP),
}


@pytest.mark.parametrize("ends", ENDS)
@pytest.mark.parametrize("wrapping", WRAPPINGS)
def test_a_group_that_arrives_in_a_wrapping_is_not_lost(wrapping, ends):
    graph = graph_of("a-red b-red")
    graph.taps["b-red"].wire = lambda p: [ethernet(WRAPPINGS[wrapping](ip(p), ENDS[ends]) if p.dst == GROUP else ip(p))]
    graph.router_says(-1, ["b-red"], "a", joins=True)
    for to in (GROUP, graph.host("b")):
        send(graph, "a-red b-red", "", to, until=0)
    rows, _ = graph.analyze()
    assert counts(rows, "sent")["wan", "a-red"] > 1500 and counts(rows, "lost") == {}


def check_a_group_that_arrives_as(names):
    graph = graph_of("a-red b-red c-red", "bc")
    graph.taps["b-red"].rewrite = lambda p: replace(p, src=names[0], dst=names[1]) if p.dst == GROUP else p
    send(graph, "a-red b-red, a-red c-red", "", until=0)
    send(graph, "a-red b-red", "", graph.host("b"), until=0)
    rows = [row for row in graph.analyze()[0] if row["src_site"] == "a"]
    assert counts(rows, "sent")["wan", "a-red"] > 1500 and counts(rows, "lost") == {}


@pytest.mark.parametrize(
    "names",
    [
        ("192.0.2.9", GROUP),
        ("10.2.9.9", GROUP),
        ("10.3.9.9", GROUP),
        ("10.1.0.9", "239.255.255.7"),
        ("10.1.0.9", "10.2.0.77"),
    ],
)
def test_a_group_that_arrives_under_other_addresses_is_not_lost(names):
    check_a_group_that_arrives_as(names)


IS_IN, IS_EX, TO_IN, TO_EX, ALLOW, BLOCK = range(1, 7)


@pytest.mark.parametrize(
    "reports, is_wanted",
    [
        ([(9, BLOCK, "a"), (12, IS_IN, "c")], False),
        ([(9, TO_EX, "a"), (12, IS_EX, "a")], False),
        ([(1, BLOCK, "a"), (2, ALLOW, "a")], True),
        ([(7, TO_EX, "a"), (7.5, IS_EX, ""), (12, IS_EX, "a")], True),
        ([(1, TO_EX, "a"), (12, IS_EX, "a")], True),
        ([(8, IS_EX, ""), (8.5, IS_EX, "a")], True),
        ([(1, TO_EX, ""), (9, TO_IN, "c")], False),
        ([(8, TO_IN, "c"), (8.5, IS_EX, "")], True),
    ],
    ids=[
        "blocked",
        "excluded",
        "allowed-again",
        "another-host-wants-it",
        "it-never-stopped",
        "the-other-host-answers-first",
        "only-another",
        "only-another-for-one-host",
    ],
)
def test_one_of_a_groups_senders_is_lost_only_if_it_is_wanted(reports, is_wanted):
    graph = graph_of("a-red c-red b-red b-edge")
    stopped = send(graph, "a-red b-red b-edge", "a-red", until=99)
    graph.flow("c", GROUP, 30, lambda _: [["c-red", "b-red", "b-edge"]])
    for second, kind, sources in reports:
        graph.hosts_report(second, "b", kind, sources)
    assert counts(graph.analyze()[0], "lost" if is_wanted else "left_group")["wan", "a-red"] == stopped


@pytest.mark.parametrize(
    "reports, is_wanted",
    [([], False), ([(2, ALLOW, "a")], True), ([(2, IS_EX, "")], True), ([(5, IS_IN, "a")], True)],
    ids=["unnamed", "allowed", "another-host-wants-any", "another-host-names-it"],
)
def test_a_sender_that_begins_after_the_hosts_chose_another_is_lost_only_if_it_is_wanted(reports, is_wanted):
    graph = graph_of("a-red c-red b-red b-edge")
    for second, kind, sources in [(1, TO_IN, "c"), *reports]:
        graph.hosts_report(second, "b", kind, sources)
    graph.flow("c", GROUP, 30, lambda _: [["c-red", "b-red", "b-edge"]])
    missing = send(graph, "", "a-red", until=99)
    assert counts(graph.analyze()[0], "lost" if is_wanted else "left_group")["wan", "a-red"] == missing


def test_an_unlisted_group_hides_no_outage():
    graph = graph_of("a-red b-red")
    dropped = send(graph, "a-red b-red", "a-red")
    send(graph, "b-red", "", "239.9.9.9", until=0)
    assert counts(graph.analyze()[0], "lost")["wan", "a-red"] == dropped
