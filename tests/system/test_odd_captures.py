"""Odd taps and traffic that once gave a wrong row in `analyze`, each with no loss and with real loss beside it."""

import json
import struct
from dataclasses import replace

import pytest
from frames import ARP, TUNNELS, Packet, addresses, carried, checksum, ethernet, fragments, ip, plain
from harness import sojourn
from players import analyze, final_rows, replay
from taps import MS, S, T0, US, World

ACROSS = ("10.1.255.1", "10.2.255.1")


def totals(rows, segment="wan", src="a"):
    own = [row for row in rows if (row["segment"], row["src_site"], row["flow"]) == (segment, src, None)]
    return {field: sum(row[field] for row in own) for field in ("sent", "lost", "unknown")}


def steady(world, seconds=10, lose=lambda n: False, sources="ab"):
    """100 packets a second from each source. Those from a that `lose` picks get no further than a's taps."""
    for n in range(100 * seconds):
        for src in sources:
            reach = len(world.stages(src)) if src == "a" and lose(n) else 4
            world.send(T0 + n * 10 * MS, src, "b" if src == "a" else "a", reach=reach)
    world.chatter(T0 - S, T0 + (seconds + 4) * S)


@pytest.mark.parametrize("answered", [False, True])
@pytest.mark.parametrize("period, blind", [(300, 800), (300, 100), (100, 400)])
def test_a_bursty_tap_that_is_briefly_blind_makes_no_loss(tmp_path, period, blind, answered):
    world = World({"a": "h1", "b": "h1"})
    for start in range(0, 18_000, period):
        for n in range(50):
            world.send(T0 + (start + n) * MS, "a", "b", reach=1 if (start, n) in ((3000, 49), (15_000, 0)) else 2)
            if answered and n % 2:
                world.send(T0 + (start + n + 21) * MS, "b", "a", world.packet("b", "a", src_port=7000))
    world.taps["b-h1"].blind = lambda time: 0 <= time - T0 - 9 * S < blind * MS
    assert totals(analyze(world, tmp_path))["lost"] == 2


@pytest.mark.parametrize("to, gap", [("a", S), ("c", 300 * MS)])
def test_little_traffic_back_or_any_to_a_third_site_does_not_vouch_for_a_bursty_tap(tmp_path, to, gap):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    for start in range(0, 18_000, 300):
        for n in range(50):
            world.send(T0 + (start + n) * MS, "a", "b", reach=1 if (start, n) == (15_000, 0) else 2)
    for start in range(T0 + 20 * MS + (900 * MS if to == "a" else 0), T0 + 18 * S, gap):
        for n in range(1 if to == "a" else 50):
            world.send(start + n * MS, "b", to, world.packet("b", to, src_port=7000))
    world.taps["b-h1"].blind = lambda time: 0 <= time - T0 - 9 * S < 800 * MS
    assert totals(analyze(world, tmp_path))["lost"] == 1


def test_loss_that_makes_a_taps_only_flow_time_out_is_found(tmp_path):
    world, time = World({"a": "h1", "b": "h1"}), T0
    for burst in range(400):
        times_out = burst % 120 == 20
        for n in range(40):
            is_lost = times_out and n >= 37
            world.send(time + n * 200 * US, "a", "b", wan=50 * MS, reach=2 - is_lost)
            if n % 2 and not is_lost:
                world.send(time + n * 200 * US + 50_100 * US, "b", "a", wan=50 * MS)
        time += (450 if times_out else 100) * MS
    assert totals(analyze(world, tmp_path)) == {"sent": 16_000, "lost": 12, "unknown": 0}


def tunnelled(world, one_in_pieces, far_tap=lambda n, piece: "b-h1", later=US):
    """Datagrams of three fragments in a tunnel that cuts the first two again. Each `one_in_pieces`th loses a piece."""
    torn = 0
    for n in range(300 * world.one_in):
        time = T0 + n * 20 * MS // world.one_in
        inner = fragments(world.packet("a", "b", src_port=7000, payload=b"%3000d" % n, ip_id=n), 1480)
        wrapped = [Packet("10.1.255.1", "10.2.255.1", 4, payload=one, ip_id=3 * n + k) for k, one in enumerate(inner)]
        pieces = [
            (k, j, ethernet(one)) for k, outer in enumerate(wrapped) for j, one in enumerate(fragments(outer, 1000))
        ]
        lost = pieces[n // one_in_pieces % 5] if n % one_in_pieces == 1 else None
        torn += lost is not None
        world.taps["a-e1"].hear(time, [ethernet(one) for one in inner])
        for index, piece in enumerate(pieces):
            world.taps["a-h1"].hear(time + MS + index * US, [piece[2]])
            if piece is not lost:
                world.taps[far_tap(n, index)].hear(time + 21 * MS + piece[0] * 5 * US + piece[1] * later, [piece[2]])
        kept = [ethernet(one) for k, one in enumerate(inner) if lost is None or k != lost[0]]
        world.taps["b-e1"].hear(time + 22 * MS + max(later, 0), kept)
    world.chatter(T0 - S, T0 + 10 * S)
    return torn


@pytest.mark.parametrize("one_in, later", [(1, US), (1, -US), (1, 300 * MS), (1, -15 * MS), (16, US)])
def test_fragments_within_a_fragmented_tunnel_are_lost_only_where_they_vanish(tmp_path, one_in, later):
    world = World({"a": "e1 h1", "b": "e1 h1"}, one_in)
    torn = tunnelled(world, 6, later=later)
    rows = analyze(world, tmp_path)
    lost = {segment: totals(rows, segment)["lost"] for segment in ("egress", "wan", "ingress", "end_to_end")}
    assert lost["egress"] == lost["ingress"] == 0
    assert lost["wan"] == lost["end_to_end"] == pytest.approx(torn / one_in, abs=0 if one_in == 1 else 25)


def test_a_tunnels_middle_piece_may_come_last(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for n in range(100):
        for k, one in enumerate(fragments(world.packet("a", "b", payload=b"%3000d" % n, ip_id=n), 1480)):
            for j, piece in enumerate(fragments(Packet(*ACROSS, 4, payload=one, ip_id=3 * n + k), 600)):
                time = T0 + n * 20 * MS + (3 * k + j) * 10 * US
                world.taps["a-h1"].hear(time, [ethernet(piece)])
                world.taps["b-h1"].hear(time + (28 if j == 1 else 20) * MS, [ethernet(piece)])
    world.chatter(T0 - S, T0 + 6 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 100, "lost": 0, "unknown": 0}


@pytest.mark.parametrize("order", [1, -1])
def test_a_tunnels_packet_that_the_wan_tore_is_not_lost_again_in_ingress(tmp_path, order):
    world = World({"a": "h1", "b": "e1 h1"})
    for n in range(300):
        packet, time = world.packet("a", "b", src_port=7000, payload=b"%1400d" % n, ip_id=n), T0 + n * 20 * MS
        outer = Packet("10.1.255.1", "10.2.255.1", 4, payload=ip(packet), ip_id=n)
        pieces = [ethernet(piece) for piece in fragments(outer, 600)]
        world.taps["a-h1"].hear(time, pieces)
        world.taps["b-h1"].hear(
            time + 20 * MS, [piece for k, piece in enumerate(pieces) if k == 0 or k != n % 30][::order]
        )
        world.taps["b-e1"].hear(time + 21 * MS, [] if n % 30 in (1, 2, 3) else plain(packet))
    world.chatter(T0 - S, T0 + 10 * S)
    rows = analyze(world, tmp_path)
    assert [totals(rows, segment)["lost"] for segment in ("wan", "ingress", "end_to_end")] == [20, 10, 30]


@pytest.mark.parametrize("size", [1400, 3000])
@pytest.mark.parametrize("second_by, lost", [("b-h2", 0), (None, 30)])
def test_the_pieces_of_a_public_tunnel_are_lost_only_if_no_handoff_saw_them(tmp_path, second_by, lost, size):
    world = World({"a": "h1", "b": "h1 h2"})
    for n in range(300):
        for k, one in enumerate(fragments(world.packet("a", "b", payload=b"%*d" % (size, n), ip_id=n), 1480)):
            for j, piece in enumerate(
                fragments(Packet("192.0.2.1", "192.0.2.2", 4, payload=one, ip_id=3 * n + k), 1000)
            ):
                time, far = T0 + n * 20 * MS + (2 * k + j) * 10 * US, second_by if j and n % 10 == 5 else "b-h1"
                world.taps["a-h1"].hear(time, [ethernet(piece)])
                if far:
                    world.taps[far].hear(time + 20 * MS, [ethernet(piece)])
    world.chatter(T0 - S, T0 + 10 * S)
    assert totals(analyze(world, tmp_path))["lost"] == lost


def test_a_tunnels_pieces_that_take_another_handoff_are_not_lost(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1 h2"})
    tunnelled(world, 1, lambda n, piece: "b-h2" if piece == n % 10 else "b-h1")
    assert [row for row in analyze(world, tmp_path) if row["lost"]] == []


@pytest.mark.parametrize("declared", [False, True])
@pytest.mark.parametrize("off_by", [-S, 300 * MS, -3 * S, 3 * S, -9 * S, 25 * S])
def test_a_frame_stamped_far_from_its_neighbours_is_neither_timed_nor_lost(tmp_path, off_by, declared):
    world = World({"a": "h1", "b": "h1"})
    for each in world.taps.values():
        each.clock = each.clock if declared else ""
    world.taps["b-h1"].stamp = lambda time: time + off_by * (0 <= time - T0 - 14_500 * MS < 15 * MS)
    steady(world, 60, lose=lambda n: n % 50 == 25 and (n < 100 or n > 5500))
    rows = analyze(world, tmp_path)
    delays = [row["delay_us"] for row in rows if row["delay_us"] and row["delay_us"]["max"]]
    assert all(abs(delay[end] - 20_000) <= delay["error_bound"] + 1 for delay in delays for end in ("min", "max"))
    assert sum(delay["count"] for delay in delays if delay) > 11_000
    assert (totals(rows)["lost"], totals(rows, src="b")["lost"]) == (12, 0)


@pytest.mark.parametrize("declared", [False, True])
def test_true_frames_between_two_strays_are_none(tmp_path, declared):
    world = World({"a": "h1", "b": "h1"})
    steady(world, 30, lose=lambda n: n % 50 == 25)
    for each in world.taps.values():
        each.clock = each.clock if declared else ""
    odd = (T0 + 5055 * MS, T0 + 25_055 * MS)
    world.taps["a-h1"].frames += [(time, ARP) for time in odd]
    world.taps["a-h1"].stamp = lambda time: 0 if time in odd else time
    rows = analyze(world, tmp_path)
    assert totals(rows)["lost"] == 60
    assert sum(row["delay_us"]["count"] for row in rows if row["delay_us"] and not row["flow"]) > 11_000


def test_strays_are_no_loss_under_a_short_wait(tmp_path):
    world = World({"a": "h1", "b": "h1"}, wait_ms=500)
    world.taps["b-h1"].stamp = lambda time: time + S * (0 <= time - T0 - 4500 * MS < 15 * MS)
    steady(world)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def wrapped(kind, ends, wire=lambda packet: [ip(packet)]):
    """A tap's `wire`, for packets that reach it in a tunnel."""
    return lambda packet: [ethernet(TUNNELS[kind](datagram, ends)) for datagram in wire(packet)]


@pytest.mark.parametrize("ping_at", [-500 * MS, 3 * S])
def test_a_bare_ping_does_not_shut_the_mirror_that_feeds_a_tap(tmp_path, ping_at):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].wire = wrapped("erspan 2", ACROSS)
    steady(world, lose=lambda n: n % 50 == 25)
    ping = plain(world.packet("a", "b", proto=1))
    world.taps["a-h1"].hear(T0 + ping_at, ping)
    world.taps["b-h1"].hear(T0 + ping_at + 20 * MS, ping)
    for tap in world.taps.values():
        arp = [(time, frame) for time, frame in tap.frames if frame == ARP]
        tap.frames += [
            (time, ethernet(carried(("10.2.255.1", "10.2.255.2"), 47, b"\0\0\x88\xbe" + ARP))) for time, _ in arp
        ]
    assert totals(analyze(world, tmp_path)) == {"sent": 1001, "lost": 20, "unknown": 0}


@pytest.mark.parametrize(
    "wan, feed, copied", [("gre", None, "a"), ("gre", None, "b"), (None, "erspan 2", "b"), ("vxlan", "erspan 3", "c")]
)
def test_every_tap_takes_anothers_mirror_between_sites_for_a_flow(tmp_path, wan, feed, copied):
    """The hand-offs may see it within the WAN's tunnel, and b's taps within the mirror that feeds them."""
    world = World({"a": "e1 h1", "b": "e1 h1", "c": "h1"})

    def wire_of(tap):
        def wire(packet):
            datagram = ip(packet)
            if wan and tap.position == "handoff":
                datagram = TUNNELS[wan](datagram, ("192.0.2.1", "192.0.2.2"))
            if feed and tap.site == "b":
                datagram = TUNNELS[feed](datagram, ("10.2.254.1", "10.2.254.2"))
            return [ethernet(datagram)]

        return wire

    for tap in world.taps.values():
        tap.wire = wire_of(tap)
    for n in range(1400):
        time = T0 + n * 10 * MS
        packets = {"a": world.packet("a", "b"), "b": world.packet("b", "a"), "c": world.packet("a", "c")}
        world.send(time, "a", "b", packets["a"], reach=2 if n % 50 == 25 and n < 1000 else 4)
        world.send(time, "b", "a", packets["b"])
        copy = Packet(*ACROSS, 47, payload=b"\0\0\x88\xbe" + ethernet(ip(packets[copied])), ip_id=n)
        world.send(time + 2 * MS, "a", "b", copy)
    world.chatter(T0 - S, T0 + 15 * S)
    rows = analyze(world, tmp_path)
    for segment in "wan", "end_to_end":
        assert totals(rows, segment) == {"sent": 2800, "lost": 20, "unknown": 0}
        assert totals(rows, segment, "b") == {"sent": 1400, "lost": 0, "unknown": 0}


def test_a_mirror_to_a_site_that_gets_nothing_else_is_delivered(tmp_path):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    for n in range(500):
        packet = world.packet("a", "c")
        world.send(T0 + n * 10 * MS, "a", "c", packet)
        world.send(T0 + n * 10 * MS + MS, "a", "b", Packet(*ACROSS, 47, payload=b"\0\0\x88\xbe" + plain(packet)[0]))
    world.chatter(T0 - S, T0 + 9 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 1000, "lost": 0, "unknown": 0}


@pytest.mark.parametrize("feeds", [False, True])
def test_a_mirror_within_a_site_counts_only_if_it_feeds_the_tap(tmp_path, feeds):
    """It has the hand-off's packets and passes the edge. Or it brings the edge every other one of its own."""
    world = World({"a": "h1", "b": "e1 h1"})
    mirror, edge = wrapped("erspan 2", ("10.2.254.1", "10.2.254.2")), world.taps["b-e1"]
    for n in range(1000):
        packet, time = world.packet("a", "b", src_port=7000), T0 + n * 10 * MS
        world.send(time, "a", "b", packet, reach=2)
        if not feeds:
            edge.hear(time + 20_200 * US, mirror(packet))
        if n % 50 != 25:
            edge.hear(time + 23 * MS, mirror(packet) if feeds and n % 2 else plain(packet))
    world.chatter(T0 - S, T0 + 14 * S)
    for n in range(100, 140) if feeds else ():  # A session that falls silent may be down.
        edge.hear(T0 + n * 100 * MS, mirror(world.packet("b", "b")))
    rows = analyze(world, tmp_path)
    assert totals(rows, "ingress") == {"sent": 1000, "lost": 20, "unknown": 0}
    later = [row for row in rows if row["segment"] == "ingress" and row["time"] > T0 // S and row["delay_us"]]
    assert {round(row["delay_us"]["min"], -2) for row in later} == {3000}


@pytest.mark.parametrize("hops", [0, 1])
def test_flows_that_only_a_mirror_brings_beside_a_plain_port_are_unknown(tmp_path, hops):
    """The mirror has all flows, and the plain port half of them. With `hops`, a router lies between the two."""
    world = World({"a": "h1", "b": "e1"})
    mirror = wrapped("erspan 2", ("10.2.254.1", "10.2.254.2"))

    def wire(packet):
        return (plain(packet) if packet.src_port % 2 else []) + mirror(replace(packet, ttl=packet.ttl + hops))

    world.taps["b-e1"].wire = wire
    for n in range(1400):
        packet = world.packet("a", "b", src_port=7000 + n % 4)
        world.send(T0 + n * 10 * MS, "a", "b", packet, reach=1 if n % 50 == 25 and n < 1000 else 2)
    world.chatter(T0 - S, T0 + 17 * S)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] == 20 * hops and 690 < found["unknown"] <= 720


@pytest.mark.parametrize("edges", ["e1", "e1 e2"])
@pytest.mark.parametrize("takes", [50 * US, 3 * MS])
def test_a_mirror_that_passes_the_edge_delivers_nothing_in_an_outage_before_it(tmp_path, edges, takes):
    world = World({"a": "h1", "b": f"{edges} h1"})
    mirror, edge = wrapped("erspan 2", ("10.2.254.1", "10.2.254.2")), world.taps["b-e1"]
    for n in range(6000):
        packet, time = world.packet("a", "b", src_port=7000), T0 + n * 2 * MS
        world.send(time, "a", "b", packet, reach=2)
        edge.hear(time + 20_300 * US, mirror(packet))
        edge.hear(time + 20 * MS + takes, plain(packet) if not 2000 <= n < 5000 else [])
    world.chatter(T0 - S, T0 + 16 * S)
    found = totals(analyze(world, tmp_path), "ingress")
    assert found["lost"] + found["unknown"] == 3000


def test_an_outage_of_one_way_esp_within_the_far_site_is_loss(tmp_path):
    world = World({"a": "h1", "b": "e1 h1"})
    for n in range(700):
        packet = Packet(world.host("a"), world.host("b"), 50, payload=struct.pack("!II", 7, n) + bytes(40))
        world.send(T0 + n * 20 * MS, "a", "b", packet, reach=2 if 200 <= n < 650 else 3)
    steady(world, 14)
    assert totals(analyze(world, tmp_path), "ingress") == {"sent": 2100, "lost": 450, "unknown": 0}


def beside(world, disguise, one_way):
    """Plain traffic that loses 2% in the WAN, and a subnet's flows that some taps see as `disguise(tap, packet)`."""
    rate = 3 if world.one_in > 1 else 1
    for n in range(1600 * rate):
        time = T0 + n * 10 * MS // rate
        lose = n % 50 == 25 and time < T0 + 12 * S
        world.send(time, "a", "b", world.packet("a", "b", src_port=7000 + n % 5), reach=2 if lose else 4)
        world.send(time, "b", "a", world.packet("b", "a", src_port=7000 + n % 5))
        forth = replace(world.packet("a", "b", src_port=40_000 + n % 3, dst_port=514), src="10.1.8.1", dst="10.2.8.1")
        back = replace(forth, src=forth.dst, dst=forth.src, src_port=514, dst_port=forth.src_port)
        way = list(zip(("a-e1", "a-h1", "b-h1", "b-e1"), (0, 50 * US, 20 * MS, 20 * MS + 50 * US)))
        for packet, names in [(forth, way)] + [(back, zip([name for name, _ in way[::-1]], [at for _, at in way]))] * (
            not one_way
        ):
            for name, later in names:
                world.taps[name].hear(time + MS // 2 + later, world.taps[name].wire(disguise(name, packet)))


def into_ipsec(tap, packet):
    ends = ACROSS if packet.dst_port == 514 else ACROSS[::-1]
    return Packet(*ends, 50, payload=b"ESP!" + ip(packet)[::-1]) if "-h" in tap else packet


def into_sd_wan(tap, packet):
    wrapping = Packet("198.51.100.1", "198.51.100.2", src_port=12346, dst_port=12346, payload=ip(packet)[::-1])
    return packet if tap == "a-e1" else wrapping


def browsing_through_ipsec(tap, packet):
    internet = {"dst" if packet.dst_port == 514 else "src": "203.0.113.5"}
    return into_ipsec(tap, packet) if "-h" in tap else replace(packet, **internet)


DISGUISES = {
    "ipsec that carries browsing": (browsing_through_ipsec, False, None),
    "an sd-wan between public addresses": (into_sd_wan, True, None),
    "ipsec for a whole subnet": (into_ipsec, False, None),
    "a source of the far site": (lambda tap, one: replace(one, src="10.2.98.1") if tap == "b-e1" else one, True, None),
    "a balancer's source and backend": (
        lambda tap, one: replace(one, src="10.2.98.1", dst="10.2.97.1") if tap == "b-e1" else one,
        True,
        None,
    ),
    "a source of the far site, with a lower port": (
        lambda tap, one: replace(one, src="10.2.98.1", src_port=500) if tap == "b-e1" else one,
        True,
        None,
    ),
    "a public nat, behind erspan": (
        lambda tap, one: one if tap == "a-e1" else replace(one, src="198.51.100.9"),
        True,
        "erspan 2",
    ),
    "a public nat, behind vxlan": (
        lambda tap, one: one if tap == "a-e1" else replace(one, src="198.51.100.9"),
        True,
        "vxlan",
    ),
}


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("name", DISGUISES)
def test_disguised_flows_are_not_lost_and_hide_no_loss_of_others(tmp_path, name, one_in):
    disguise, one_way, mirror = DISGUISES[name]
    world = World({"a": "e1 h1", "b": "e1 h1"}, one_in)
    for tap in world.taps.values() if mirror else ():
        tap.wire = wrapped(mirror, (world.host(tap.site, number=900), world.host(tap.site, number=901)))
    beside(world, disguise, one_way)
    rows = [row for row in analyze(world, tmp_path) if row["flow"] and row["time"] < T0 // S + 13]
    plain_rows = [row for row in rows if row["flow"]["dst_port"] == 9000]
    assert [row for row in rows if row["lost"] and row not in plain_rows] == []
    # From edge to edge, an unlisted tunnel could have carried the plain packets too.
    segment = "wan" if disguise is into_sd_wan else "end_to_end"
    assert sum(row["unknown"] for row in plain_rows if segment == "end_to_end" or row["segment"] != "end_to_end") == 0
    assert sum(row["lost"] for row in plain_rows if row["segment"] == segment) >= (24 if one_in == 1 else 1)


def test_flows_that_take_a_tunnel_for_a_while_get_no_tap_blamed(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1"})

    def for_a_while(tap, packet):
        return into_ipsec(tap, packet) if 2000 < world.serial < 3500 else packet

    beside(world, for_a_while, False)
    rows = [row for row in analyze(world, tmp_path) if row["flow"] and row["time"] < T0 // S + 13]
    assert "tap_missed_packets" not in {cause["reason"] for row in rows for cause in row["unknown_because"]}
    assert sum(row["lost"] for row in rows if row["segment"] == "wan") == 24


@pytest.mark.parametrize("is_blind", [True, False])
def test_a_page_of_flows_calls_a_tunnel_unseen_but_not_a_blind_handoff(start_cluster, is_blind):
    world = World({"a": "e1 h1", "b": "e1 h1"})
    handoff = world.taps["a-h1"]
    if is_blind:
        handoff.blind = lambda time: 3 * S <= time - T0 < 5 * S
        handoff.declares_drops = handoff.format.pcapng = True
    else:
        handoff.wire = world.taps["b-h1"].wire = lambda packet: plain(packet) if packet.src_port % 4 else []
    steady(world, sources="a")
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + 10 * S)
    for start, end in (0, 10), (3, 4):
        page = cluster.get("flows", segment="wan", start=T0 // S + start, end=T0 // S + end)
        assert ("unseen" in page) != is_blind


def test_a_servers_local_visitors_hide_no_outage(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1"})
    steady(world, 30, lose=lambda n: n >= 300, sources="a")
    for n in range(3400):
        visit = replace(world.packet("b", "b", src_port=40_000), src=world.host("b", number=77))
        world.taps["b-e1"].hear(T0 + n * 10 * MS, plain(visit))
    assert totals(analyze(world, tmp_path), "end_to_end") == {"sent": 3000, "lost": 2700, "unknown": 0}


def test_local_clients_of_its_servers_hide_no_black_hole(tmp_path):
    world = World({"a": "e1", "b": "e1"})
    for n in range(4400):
        time, port = T0 + n * 5 * MS, 500 + n % 8
        packet = world.packet("a", "b", src_port=40_000, dst_port=port)
        world.send(time, "a", "b", packet, reach=1 if port < 502 and n < 3600 else 2)
        visit = replace(packet, src=world.host("b", number=77), payload=b"local" + packet.payload)
        answer = replace(visit, src=visit.dst, dst=visit.src, src_port=port, dst_port=visit.src_port)
        world.taps["b-e1"].hear(time, plain(visit) + plain(answer))
    world.chatter(T0 - S, T0 + 23 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 4400, "lost": 900, "unknown": 0}


def test_a_stream_behind_a_source_nat_that_is_answered_once_is_not_lost(tmp_path):
    world = World({"a": "e1", "b": "e1"})
    steady(world)
    stream = Packet("10.2.98.1", "10.2.8.1", src_port=40_000, dst_port=514)
    world.taps["b-e1"].hear(T0, plain(Packet(stream.dst, stream.src, src_port=514, dst_port=40_000)))
    world.taps["b-e1"].rewrite = lambda packet: replace(packet, src=stream.src)
    for n in range(1000):
        packet = replace(world.packet("a", "b", src_port=40_000, dst_port=514), dst=stream.dst)
        world.send(T0 + n * 10 * MS + MS, "a", "b", packet)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_local_logging_to_the_same_port_hides_no_subnets_outage(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for n in range(3200):
        time, packet = T0 + n * 10 * MS, world.packet("a", "b", src_port=40_000, dst_port=514)
        world.send(time, "a", "b", packet)
        world.send(time + MS, "a", "b", replace(packet, dst="10.2.2.9"), reach=1 if 200 <= n < 3000 else 2)
        world.send(time, "b", "a", world.packet("b", "a", src_port=7000))
        world.taps["b-h1"].hear(
            time, plain(replace(packet, src="10.2.0.77", dst="10.2.7.9", payload=b"local" + packet.payload))
        )
    world.chatter(T0 - S, T0 + 35 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 6400, "lost": 2800, "unknown": 0}


@pytest.mark.parametrize("far", ["e1", "e1 h1"])
def test_a_tap_that_lacks_some_flows_for_a_while_is_caught_though_others_never_arrive(tmp_path, far):
    world = World({"a": "e1", "b": far})
    for n in range(6000):
        time = T0 + n * 2 * MS
        is_missed = n % 4 == 0 and 2500 < n < 3500
        world.taps["b-e1"].wire = (lambda packet: []) if is_missed else plain
        world.send(time, "a", "b", world.packet("a", "b", src_port=7000 + n % 8))
        world.send(time, "b", "a", world.packet("b", "a", src_port=7000 + n % 8))
        if n % 4 == 1:
            world.send(time, "b", "a", world.packet("b", "a", src_port=9, dst_port=9), reach=1)
    world.chatter(T0 - S, T0 + 15 * S)
    assert totals(analyze(world, tmp_path), "end_to_end")["lost"] == 0


@pytest.mark.parametrize("far_snap", [200, 65535])
def test_a_senders_unfinished_checksums_hide_no_loss_in_frames_that_are_cut(tmp_path, far_snap):
    def unfinished(packet):
        return plain(replace(packet, checksum=0xFFFF - checksum(addresses(packet) + struct.pack("!2H", 17, 493))))

    world = World({"a": "h1", "b": "h1"})
    world.taps["a-h1"].wire = unfinished
    world.taps["a-h1"].format.snap, world.taps["b-h1"].format.snap = 256, far_snap
    for n in range(1000):
        packet = world.packet("a", "b", True, src_port=7000, payload=bytes(80) + struct.pack("!IB", n, 1) + bytes(400))
        sent = T0 + n * 5 * MS + world.random.randrange(5 * MS)
        world.send(sent, "a", "b", packet, world.random.randrange(20 * MS, 40 * MS), reach=2 - (n % 50 == 25))
    world.chatter(T0 - S, T0 + 9 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 1000, "lost": 20, "unknown": 0}


def bare(world, folder, names=("a-h1", "b-h1")):
    world.write(folder)
    done = sojourn("analyze", "--format", "jsonl", *(folder / f"{name}.pcap" for name in names))
    return list(map(json.loads, done.stdout.splitlines()))


def test_two_bare_captures_show_a_sender_whose_packets_were_all_lost(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world)
    for n in range(100):
        packet = replace(world.packet("a", "b", src_port=7000), src=world.host("a", number=77))
        world.send(T0 + n * 50 * MS + MS, "a", "b", packet, reach=1)
        # This host is answered, so b's capture merely leaves it out.
        asking = replace(world.packet("a", "b"), src=world.host("a", number=78))
        answer = replace(asking, src=asking.dst, dst=asking.src)
        world.taps["a-h1"].hear(T0 + n * 50 * MS + 2 * MS, plain(asking) + plain(answer))
    world.send(T0 + S, "a", "b", replace(world.packet("a", "b"), dst=world.host("b", number=10)))
    world.taps["a-h1"].hear(T0 + 2 * S, plain(replace(asking, dst=world.host("b", number=10))))
    assert totals(bare(world, tmp_path)) == {"sent": 1101, "lost": 100, "unknown": 0}


@pytest.mark.parametrize("offset", [-3600 * S, -100 * MS, 3600 * S])
@pytest.mark.parametrize("names, src", [(("a-h1", "b-h1"), "a"), (("b-h1", "a-h1"), "b")])
def test_one_way_traffic_runs_the_way_that_its_hop_limits_fall(tmp_path, names, src, offset):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].stamp = lambda time: time + offset
    steady(world, lose=lambda n: n % 50 == 25, sources="a")
    assert totals(bare(world, tmp_path, names), src=src) == {"sent": 1000, "lost": 20, "unknown": 0}


def test_a_firewall_that_sets_hop_limits_anew_turns_no_traffic_round(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].rewrite = lambda packet: replace(packet, ttl=125)
    steady(world, lose=lambda n: n % 50 == 25, sources="a")
    assert totals(bare(world, tmp_path)) == {"sent": 1000, "lost": 20, "unknown": 0}


def test_a_thin_unknown_tunnel_among_much_other_udp_makes_no_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    steady(world, 3)
    noise = plain(Packet("10.2.0.1", "10.2.0.2", src_port=5000, dst_port=5001, payload=bytes(30)))
    for n in range(200_000):
        world.taps["b-h1"].hear(T0 + n * 25 * US, noise)
    for n in range(5):
        packet = world.packet("a", "b")
        wrapped = carried(("192.0.2.1", "192.0.2.2"), 17, bytes(12) + ethernet(ip(packet)), 7932)
        world.taps["a-h1"].hear(T0 + (n * 400 + 5) * MS, plain(packet))
        world.taps["b-h1"].hear(T0 + (n * 400 + 25) * MS, [ethernet(wrapped)])
    assert totals(analyze(world, tmp_path))["lost"] == 0


def test_a_frame_stamped_far_from_its_neighbours_is_not_timed(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for tap in world.taps.values():
        tap.clock = ""
    world.taps["b-h1"].stamp = lambda time: time - S * (time % S < 3 * MS)
    steady(world)
    delays = [row["delay_us"] for row in analyze(world, tmp_path) if row["delay_us"] and row["delay_us"]["max"]]
    assert all(delay["max"] - delay["error_bound"] <= 20_001 for delay in delays)
