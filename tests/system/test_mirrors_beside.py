"""Remote mirrors beside a plain port, and feeds that stop."""

from dataclasses import replace

import pytest
from frames import ARP, Packet, plain
from players import analyze
from taps import MS, S, T0, US, World
from test_odd_captures import totals, wrapped

ENDS = ("10.2.254.1", "10.2.254.2")
MIRROR = wrapped("erspan 2", ENDS)


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("far, flows", [("e1 e2", 4), ("e1 e2", 4000), ("e1", 4000)])
def test_feeds_that_overlap_from_two_points_give_no_loss_and_hide_none(tmp_path, far, flows, one_in):
    """The mirror has all flows from one router further out, and the plain port half of them."""
    world = World({"a": "h1", "b": far}, one_in)
    world.taps["b-e1"].wire = lambda one: plain(one) * (one.src_port % 2) + MIRROR(replace(one, ttl=one.ttl + 1))
    for n in range(4000):
        packet = world.packet("a", "b", src_port=7000 + n % flows)
        world.send(T0 + n * 2 * MS, "a", "b", packet)
        world.send(T0 + n * 2 * MS + MS, "a", "b", replace(packet, src_port=6001), reach=2 - (n % 10 == 5))
    world.chatter(T0 - S, T0 + 12 * S)
    rows = [row for row in analyze(world, tmp_path) if row["flow"] and row["segment"] == "wan"]
    lossy = [row for row in rows if row["flow"]["src_port"] == 6001]
    assert not any(row["lost"] for row in rows if row["flow"]["src_port"] != 6001)
    assert sum(row["unknown"] for row in lossy) == 0
    assert sum(row["lost"] for row in lossy) >= (400 if one_in == 1 else 10)


def test_a_routers_own_flow_in_a_passing_mirror_hides_no_loss(tmp_path):
    world = World({"a": "h1", "b": "e1 h1"})
    edge = world.taps["b-e1"]
    for n in range(1000):
        packet, sent = world.packet("a", "b", src_port=7000 + (n % 10 == 0)), T0 + n * 10 * MS
        world.send(sent, "a", "b", packet, reach=2)
        edge.hear(sent + 21 * MS, MIRROR(packet))
        edge.hear(sent + 23 * MS, plain(packet) * (n % 10 > 0 and n % 50 != 25))
    world.chatter(T0 - S, T0 + 14 * S)
    assert totals(analyze(world, tmp_path), "ingress")["lost"] == 20


def test_a_mirror_takes_over_from_a_plain_port_that_stops(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].wire = lambda packet: plain(packet) * (world.serial < 2000) + MIRROR(packet)
    for n in range(3000):
        is_lost = n % 50 == 25 and 1500 < n < 2500
        world.send(T0 + n * 10 * MS, "a", "b", world.packet("a", "b", src_port=7000 + n % 100), reach=2 - is_lost)
        world.send(T0 + n * 10 * MS + 20 * MS, "b", "a", world.packet("b", "a", src_port=7000 + n % 100))
    found = totals(analyze(world, tmp_path))
    assert found["lost"] == 20 and found["unknown"] < 100


@pytest.mark.parametrize("resets", [False, True])
def test_it_does_not_in_an_outage_between_its_point_and_the_tap(tmp_path, resets):
    """The router goes on sending, and a firewall may answer in the host's name."""
    world = World({"a": "h1", "b": "e1"})
    edge = world.taps["b-e1"]
    for n in range(1200):
        time, is_cut = T0 + n * 10 * MS, n >= 700
        edge.wire = lambda packet: plain(packet) * (not is_cut) + MIRROR(packet)
        world.send(time, "a", "b", world.packet("a", "b", src_port=7000))
        answer = world.packet("b", "a", proto=6, src_port=7000, flags=0x14 if is_cut else 0x10)
        world.send(time + 20 * MS, "b", "a", replace(answer, src="10.2.250.1") if is_cut and not resets else answer)
    world.chatter(T0 - S, T0 + 16 * S)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] + found["unknown"] == 500


def test_with_one_way_traffic_a_port_that_stops_and_an_outage_give_the_same_captures(tmp_path):
    """In one the tap's point gets every packet. In the other none, and the mirror is of a point before the fault."""
    stops, outage = worlds = [World({"a": "h1", "b": "h1"}) for _ in range(2)]
    stops.taps["b-h1"].wire = lambda packet: plain(packet) * (stops.serial <= 700) + MIRROR(packet)
    for n in range(1000):
        time = T0 + n * 10 * MS
        stops.send(time, "a", "b", stops.packet("a", "b", src_port=7000))
        packet = outage.packet("a", "b", src_port=7000)
        outage.send(time, "a", "b", packet, reach=2 if n < 700 else 1)
        outage.taps["b-h1"].hear(time + 20 * MS + US * (n < 700), MIRROR(replace(packet, ttl=packet.ttl - 2)))
    assert [tap.pcap() for tap in worlds[0].taps.values()] == [tap.pcap() for tap in worlds[1].taps.values()]
    assert totals(analyze(stops, tmp_path)) == {"sent": 1000, "lost": 0, "unknown": 300}


@pytest.mark.parametrize("kind", ["vxlan", "gre"])
def test_a_feed_in_a_plain_tunnel_that_stops_is_no_loss_in_a_file(tmp_path, kind):
    """It also has the site's browsing, and the probe's own LAN goes on. The WAN loses packets before that."""
    world = World({"a": "h1", "b": "h1"})
    far, feed = world.taps["b-h1"], wrapped(kind, ("192.168.9.1", "192.168.9.9"))
    for n in range(2000):
        far.wire = (lambda packet: []) if 1000 <= n < 1500 else feed
        world.send(T0 + n * 10 * MS, "a", "b", reach=2 - (n % 50 == 25 and n < 700))
        far.hear(T0 + n * 10 * MS + 15 * MS, far.wire(replace(world.packet("b", "a"), dst="203.0.113.5")))
    far.frames += [(T0 + n * 50 * MS, ARP) for n in range(400)]
    assert totals(analyze(world, tmp_path)) == {"sent": 2000, "lost": 14, "unknown": 500}


def test_a_burst_of_vpn_traffic_does_not_clear_a_tap_that_leaks_just_then(tmp_path):
    """For a second it misses a fifth of the arrivals, and the whole of one flow that leaves."""
    world = World({"a": "h1", "b": "h1"})
    far = world.taps["b-h1"]
    for n in range(5000):
        time, is_missed = T0 + n * 2 * MS, n % 5 == 0 and 2500 <= n < 3000
        far.wire = (lambda packet: []) if is_missed else plain
        world.send(time, "a", "b", world.packet("a", "b", src_port=7000 + n % 7))
        world.send(time, "b", "a", world.packet("b", "a", src_port=7000 + n % 5))
        far.hear(time, plain(Packet("203.0.113.5", "10.2.0.77", 50, payload=b"%40d" % n)) * is_missed)
    world.chatter(T0 - S, T0 + 14 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 5000, "lost": 0, "unknown": 100}
