"""A group's packet is lost only if the receiver's taps show that it was owed."""

import socket
import struct
from dataclasses import replace

import pytest
from frames import Packet, plain
from players import analyze, final_rows
from random_ways import FAILS, GROUP, SECONDS, Graph
from taps import MS, S, T0
from test_ways import counts, graph_of, send


def test_a_receiver_that_no_tap_saw_join_has_no_loss():
    graph = graph_of("a-edge a-red b-red b-edge c-red", "bc")
    unwanted = send(graph, "", "a-edge a-red c-red", until=99)
    rows, _ = graph.analyze()
    assert counts(rows, "lost") == {}
    assert counts(rows, "never_joined") == {("wan", "a-red"): unwanted, ("end_to_end", "a-edge"): unwanted}


@pytest.mark.parametrize("sign", ["a-prune-and-join", "a-hosts-report", "a-circuit"])
def test_a_receiver_that_never_got_its_group_has_loss_if_it_joined_or_the_circuit_is_its_own(sign):
    graph = graph_of("a-red:1 b-red:1 b-edge" if sign == "a-circuit" else "a-red b-red b-edge c-red", "b")
    if sign == "a-prune-and-join":
        graph.router_says(1, ["b-red"], "a", joins=False)
        graph.router_says(2, ["b-red"], "a", joins=True)
    elif sign == "a-hosts-report":
        graph.hosts_report(2, "b", 2, "")
    dropped = send(graph, "", "a-red", until=99)
    assert counts(graph.analyze()[0], "lost")["wan", "a-red"] == dropped


@pytest.mark.parametrize("is_seen", [False, True])
def test_what_left_before_a_receivers_first_join_is_not_lost(is_seen):
    graph = graph_of("a-red b-red c-red", "bc")
    send(graph, "a-red c-red", "a-red c-red, a-red b-red", until=99)
    graph.router_says(FAILS - 0.05, ["b-red"] * is_seen, "a", joins=True)
    assert counts(graph.analyze()[0], "lost") == {}


def test_a_sender_that_begins_after_a_router_pruned_all_sources_is_not_lost():
    graph = graph_of("a-red c-red b-red")
    for second, joins, flags in (0.2, True, 7), (0.5, True, 4), (1, False, 7):
        graph.router_says(second, ["b-red"], "c", joins, flags)
    graph.flow("c", GROUP, 30, lambda _: [["c-red", "b-red"]])
    send(graph, "", "a-red", until=99)
    assert counts(graph.analyze()[0], "lost") == {}


def test_a_routers_prune_of_one_sender_outlasts_a_restart(start_cluster):
    graph = graph_of("a-red c-red b-red")
    send(graph, "a-red b-red", "a-red", until=99)
    graph.flow("c", GROUP, 30, lambda _: [["c-red", "b-red"]])
    graph.router_says(FAILS - 0.5, ["b-red"], "a", joins=False)
    cluster = start_cluster(graph.network(), 1)
    folder, tap = cluster.dir.parent, graph.taps["b-red"]
    graph.write(folder)
    for name in "a-red", "c-red":
        cluster.run(name, "--read", folder / f"{name}.pcap").wait(120)
    for is_later in False, True:
        frames = [frame for frame in tap.frames if (frame[0] > T0 + 16 * S) == is_later]
        (folder / "part.pcap").write_bytes(replace(tap, frames=frames).pcap())
        cluster.run("b-red", "--read", folder / "part.pcap").wait(120)
    assert counts(final_rows(cluster, T0, T0 + 26 * S), "lost") == {}


def test_after_a_restart_with_no_edge_the_carrier_that_was_left_has_no_loss():
    graph = graph_of("a-red a-blue b-red b-blue c-red", "bc")
    for second, tap, joins in (-1, "b-red", True), (1.98, "b-blue", True), (1.99, "b-red", False):
        graph.router_says(second, [tap], "a", joins)
    graph.taps["b-blue"].blind = lambda time: time < T0 + 11 * S

    def branches_at(second):
        return [["a-red", "c-red"], ["a-red", "b-red"] if second < 2 else ["a-blue", "b-blue"][: 1 + (second < FAILS)]]

    graph.flow("a", GROUP, 30, branches_at)
    rows, _ = graph.analyze()
    assert ("wan", "a-red") not in counts(rows, "lost") and sum(counts(rows, "unknown").values()) > 400


def test_very_many_senders_that_take_different_carriers_give_no_loss(tmp_path):
    """A third take Red, a third Blue, and the rest reach b over Red and c over Blue."""
    graph, senders = graph_of("a-red a-blue b-red b-blue c-red c-blue", "bc"), 3600
    for n in range(12_000):
        sender, time = n % senders, T0 + n * MS
        packet = replace(graph.packet("a", "a", src_port=20_000), src=graph.host("a", number=10 + sender), dst=GROUP)
        to_b, to_c = [("red", "red"), ("blue", "blue"), ("red", "blue")][sender % 3]
        for tap in {f"a-{to_b}", f"a-{to_c}", f"b-{to_b}", f"c-{to_c}"}:
            graph.taps[tap].hear(time + 10 * MS * (tap[0] != "a"), plain(packet))
    rows = [row for row in analyze(graph, tmp_path) if not row["flow"] and row["time"] >= T0 // S + 6]
    assert counts(rows, "lost") == counts(rows, "lost", "c") == {}


def test_a_sources_copies_for_other_receivers_are_no_duplicates():
    graph = graph_of("a-red b-red c-red", "bc")
    graph.taps["a-red"].wire = lambda packet, wire=graph.taps["a-red"].wire: wire(packet) * (1 + (packet.dst == GROUP))
    for to in GROUP, graph.host("b"):
        graph.flow("a", to, 30, lambda _: [["a-red", "b-red"], ["a-red", "c-red"]][: 1 + (to == GROUP)])
    assert not any(row["duplicates"] for row in graph.analyze()[0])


@pytest.mark.parametrize("source", ["10.2.9.9", "10.3.9.9"], ids=["the-receivers", "a-third-sites"])
def test_a_group_that_begins_to_arrive_from_another_sites_address_is_not_lost(source):
    graph = graph_of("a-red b-red c-red", "bc")
    graph.taps["b-nat"] = replace(graph.taps["b-red"], rewrite=lambda packet: replace(packet, src=source))
    renamed = send(graph, "a-red b-red, a-red c-red", "a-red b-nat, a-red c-red", until=99)
    del graph.taps["b-nat"]
    rows = [row for row in graph.analyze()[0] if row["src_site"] == "a"]
    assert counts(rows, "lost") == {} and counts(rows, "packets_rewritten")["wan", "a-red"] == renamed


def test_another_sites_feed_of_the_same_data_hides_no_scattered_loss():
    graph = graph_of("a-red b-red c-red")
    for tick in range(1000):
        own = replace(graph.packet("a", "b", src_port=5000), dst=GROUP)
        for packet, taps in (own, ["a-red", "b-red"]), (replace(own, src=graph.host("c")), ["c-red", "b-red"]):
            for hop, tap in enumerate(taps[: 1 if packet is own and tick % 10 == 5 else 2]):
                graph.taps[tap].hear(T0 + (20 * tick + 10 * hop) * MS, plain(packet))
    assert counts(graph.analyze()[0], "lost")["wan", "a-red"] == 100


def test_the_unsampled_packets_of_a_refused_sender_are_no_suspected_outage():
    graph = Graph(dict.fromkeys("ab", []), dict.fromkeys(["a-red", "b-red"], ""), ["b"], one_in=16)
    for tick in range(5 * SECONDS):
        for host in 9, 10:
            packet = replace(graph.packet("a", "b", src_port=5000), src=graph.host("a", number=host), dst=GROUP)
            is_silent, is_refused = host == 10 and tick % 25 > 0, host == 9 and tick > 5 * 5
            for hop, tap in enumerate(["a-red", "b-red"][: 0 if is_silent else 2 - is_refused]):
                graph.taps[tap].hear(T0 + (200 * tick + 10 * hop) * MS, plain(packet))
    for second, kind, host in (0, 5, 9), (0, 5, 10), (5.1, 6, 9):
        say(graph, second, record(kind, GROUP, graph.host("a", number=host)))
    rows = [row for row in graph.analyze()[0] if row["time"] >= T0 // S + 6]
    assert rows and not any(row["lost"] or row.get("suspect_seconds") for row in rows)


GROUP_6 = "ff3e::9"


def raw(address):
    return socket.inet_pton(socket.AF_INET6 if ":" in address else socket.AF_INET, address)


def record(kind, group, *sources):
    return (
        bytes.fromhex("22000000 00000001")
        + struct.pack("!BxH", kind, len(sources))
        + b"".join(map(raw, [group, *sources]))
    )


def say(graph, second, body, proto=2):
    """A message at b's hand-off. Protocol 58 is MLD."""
    ends = ("fe80::1", "ff02::16") if proto == 58 else ("192.0.2.1", "224.0.0.22")
    frame = plain(Packet(*ends, proto=253 if proto == 58 else proto, payload=body, ttl=1))[0]
    graph.taps["b-red"].hear(T0 + round(second * S), [frame[:20] + b"\x3a" + frame[21:] if proto == 58 else frame])


def igmp2(graph):
    say(graph, 4, b"\x17\0\0\0" + raw(GROUP))
    for second in 4.001, 7.001, 10.001:
        say(graph, second, b"\x11\x1e\0\0" + raw(GROUP))
    return 13


def igmp3_for_one_sender(graph):
    """Its one query gives 13.6 s, in the floating form."""
    say(graph, 1, record(5, GROUP, graph.host("a")))
    say(graph, 4, record(6, GROUP, graph.host("a")))
    say(graph, 4.001, b"\x11\x81\0\0" + raw(GROUP) + b"\2\x7d\0\1" + raw(graph.host("a")))
    return 17.6


def mld1(graph):
    say(graph, 4, bytes([132, 0, 0, 0, 0, 0, 0, 0]) + raw(GROUP_6), 58)
    for second in 4.001, 9.001:
        say(graph, second, struct.pack("!B3xH2x", 130, 5000) + raw(GROUP_6), 58)
    return 14


def pim(graph):
    """A hello gives its hold time, and then a propagation delay of 2 s and an override interval of 8 s."""
    say(graph, 1, struct.pack("!B3x3H4H", 0x20, 1, 2, 105, 2, 4, 0x8000 | 2000, 8000), 103)
    graph.router_says(4, ["b-red"], "a", joins=False)
    return 14


def feed_until(graph, group, stops):
    graph.extra_settings = '[[multicast]]\ngroups = ["239.1.0.0/16", "ff3e::/32"]\nreceivers = ["b"]\n'
    for tick in range(50 * SECONDS):
        packet = replace(graph.packet("a", "b", ":" in group, src_port=5000), dst=group)
        for hop, tap in enumerate(["a-red", "b-red"][: 1 + (tick < round(50 * stops))]):
            graph.taps[tap].hear(T0 + (20 * tick + 10 * hop) * MS, plain(packet))
    return round(50 * (SECONDS - stops))


@pytest.mark.parametrize("leaves", [igmp2, igmp3_for_one_sender, mld1, pim])
def test_a_router_that_says_how_long_it_waits_may_heed_a_leave_that_late(leaves):
    graph = graph_of("a-red b-red")
    stopped = feed_until(graph, GROUP_6 if leaves is mld1 else GROUP, leaves(graph))
    rows, _ = graph.analyze()
    assert counts(rows, "lost") == {} and counts(rows, "left_group")["wan", "a-red"] == stopped


@pytest.mark.parametrize("is_answered, stops", [(True, 13), (False, 19)], ids=["another-host-answers", "it-goes-on"])
def test_a_slow_routers_queries_hide_no_later_outage(is_answered, stops):
    graph = graph_of("a-red b-red")
    igmp2(graph)
    if is_answered:
        say(graph, 11, b"\x16\0\0\0" + raw(GROUP))
    dropped = feed_until(graph, GROUP, stops)
    assert counts(graph.analyze()[0], "lost")["wan", "a-red"] == dropped
