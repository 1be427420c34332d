"""Pairs of networks that differ in what was lost, and give every tap the same capture."""

from dataclasses import replace

import pytest
from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import steady, totals, wrapped


def truly_lost(world):
    wan = [passages for (src, _, segment, _), passages in world.truth.items() if (src, segment) == ("a", "wan")]
    return sum(not passage.exits for passages in wan for passage in passages)


def result_of_both(sound, lossy, tmp_path):
    assert [tap.pcap() for tap in sound.taps.values()] == [tap.pcap() for tap in lossy.taps.values()]
    assert truly_lost(sound) == 0 < truly_lost(lossy)
    return totals(analyze(sound, tmp_path))


def translated_or_cut(disguise, count=800, gap=10 * MS, answer_in=None, also_plain=False):
    """A flow reaches b's tap as `disguise(packet)`. Or it is cut off, and a host at b sends those frames."""
    worlds = [World({"a": "e1", "b": "e1"}) for _ in range(2)]
    for world, is_cut in zip(worlds, (False, True)):
        steady(world)
        far = world.taps["b-e1"]
        for n in range(count):
            time, packet = T0 + n * gap + MS, world.packet("a", "b", src_port=40_000, dst_port=514)
            far.rewrite = lambda one: one
            if also_plain:
                world.send(time + MS, "a", "b", packet)
            packet, far.rewrite = replace(packet, dst="10.2.2.9"), disguise
            world.send(time, "a", "b", packet, reach=2 - is_cut)
            local = disguise(replace(packet, ttl=packet.ttl - 2))
            far.hear(time + 20 * MS, plain(local) * is_cut)
            if answer_in:
                answer = replace(local, src=local.dst, dst=local.src, src_port=514, dst_port=local.src_port)
                far.hear(time + 20 * MS + answer_in, plain(answer))
    return worlds


def by_a_balancer(packet):
    return replace(packet, src="10.2.98.1", dst="10.2.97.1")


def by_a_relay(packet):
    return replace(by_a_balancer(packet), payload=b"relayed " + packet.payload)


def test_a_cut_port_beside_local_logging_and_a_balancer_give_the_same_captures(tmp_path):
    assert result_of_both(*translated_or_cut(by_a_balancer), tmp_path)["unknown"] == 800


def test_a_cut_subnet_beside_local_logging_and_a_balancer_give_the_same_captures(tmp_path):
    assert result_of_both(*translated_or_cut(by_a_balancer, also_plain=True), tmp_path)["unknown"] == 800


def test_a_proxy_that_changes_every_header_and_a_cut_give_the_same_captures(tmp_path):
    worlds = translated_or_cut(lambda packet: replace(by_a_balancer(packet), dst_port=6514))
    assert result_of_both(*worlds, tmp_path)["unknown"] == 800


def test_a_proxy_that_changes_the_data_too_and_a_cut_give_the_same_captures(tmp_path):
    assert result_of_both(*translated_or_cut(by_a_relay), tmp_path)["unknown"] == 800


def test_a_proxy_that_changes_everything_and_a_cut_give_the_same_captures(tmp_path):
    worlds = translated_or_cut(lambda packet: replace(by_a_relay(packet), dst_port=6514))
    assert result_of_both(*worlds, tmp_path)["lost"] > 0


def test_a_thin_cut_flow_and_a_translated_one_give_the_same_captures(tmp_path):
    """The server's answers to the translated flow get no further than its site."""
    worlds = translated_or_cut(lambda packet: replace(packet, src="10.2.98.1"), 8, S, answer_in=MS)
    assert result_of_both(*worlds, tmp_path)["unknown"] == 8


@pytest.mark.parametrize("kind", ["vxlan", "gre", "gretap"])
def test_a_feed_of_arrivals_alone_that_stops_and_an_outage_give_the_same_captures(tmp_path, kind):
    tunnel = wrapped(kind, ("10.2.254.1", "10.2.254.2"))
    stops, outage = worlds = [World({"a": "h1", "b": "h1"}) for _ in range(2)]
    outage.taps["b-h1"].wire = tunnel
    for n in range(1000):
        stops.taps["b-h1"].wire = tunnel if n < 700 else lambda packet: []
        stops.send(T0 + n * 10 * MS, "a", "b")
        outage.send(T0 + n * 10 * MS, "a", "b", reach=2 if n < 700 else 1)
    for world in worlds:
        world.chatter(T0 - S, T0 + 14 * S)
    assert result_of_both(*worlds, tmp_path)["lost"] == 300


def test_a_copy_that_trails_by_20_s_is_a_retransmission_that_the_first_tap_misses():
    copied, resent = worlds = [World({"a": "h1", "b": "e1 h1"}) for _ in range(2)]
    for world in worlds:
        for n in range(3000):
            world.send(T0 + n * 10 * MS, "a", "b")
        world.taps["a-h1"].blind = lambda time: time == T0 + 22 * S + MS
        world.random.randrange = lambda low, high: low
    packet = copied.packet("a", "b")
    copied.send(T0 + 2 * S + MS, "a", "b", packet, copies=[(1, 0, 20 * S), (2, 0, 20 * S)])
    for time in T0 + 2 * S + MS, T0 + 22 * S + MS:
        resent.send(time, "a", "b", packet)
    assert [sum(len(world.truth[key]) for key in world.truth if "ingress" in key) for world in worlds] == [3001, 3002]
    assert [tap.pcap() for tap in copied.taps.values()] == [tap.pcap() for tap in resent.taps.values()]


@pytest.mark.parametrize("source", ["10.1.0.9", "10.1.0.1"], ids=["plain", "nat"])
def test_a_lost_packet_whose_twin_the_edge_misses_and_a_copy_that_gets_through_give_the_same_captures(tmp_path, source):
    """The hand-off sees both frames, and the WAN drops the first."""
    copied, resent = worlds = [World({"a": "e1 h1", "b": "e1"}) for _ in range(2)]
    first, second = T0 + 2 * S + MS, T0 + 2 * S + 15 * MS
    for world in worlds:
        world.random.randrange = lambda low, high: low
        world.taps["a-h1"].rewrite = lambda one: replace(one, src=source)
        world.taps["a-e1"].blind = lambda time: time == second
        for n in range(500):
            world.send(T0 + n * 10 * MS, "a", "b", world.packet("a", "b", src_port=7000))
        world.chatter(T0 - 4 * S, T0 + 9 * S)
    packet = copied.packet("a", "b", src_port=7000)
    copied.send(first, "a", "b", packet, wan=20 * MS + second - first, copies=[(1, 0, second - first)])
    resent.send(first, "a", "b", packet, reach=2)
    resent.send(second, "a", "b", packet)
    assert [tap.pcap() for tap in copied.taps.values()] == [tap.pcap() for tap in resent.taps.values()]
    assert truly_lost(copied) == 0 < truly_lost(resent)
    assert totals(analyze(resent, tmp_path), "end_to_end") == {"sent": 501, "lost": 0, "unknown": 0}


def test_a_feed_that_is_down_from_the_start_and_an_outage_give_the_same_captures(tmp_path):
    down, outage = worlds = [World({"a": "h1", "b": "h1"}) for _ in range(2)]
    down.taps["b-h1"].wire = lambda packet: []
    for n in range(1000):
        down.send(T0 + n * 10 * MS, "a", "b")
        outage.send(T0 + n * 10 * MS, "a", "b", reach=1)
    for world in worlds:
        world.chatter(T0 - S, T0 + 14 * S)
    assert result_of_both(*worlds, tmp_path)["lost"] == 1000


def idle_standby(lost):
    """One packet is lost, or it takes the standby, whose mirror is dead."""
    world = World({"a": "h1", "b": "h1 h2"})
    for n in range(100):
        world.send(T0 + n * 10 * MS, "a", "b", reach=1 if lost and n == 50 else 2, via=n == 50)
    world.taps["b-h2"].blind = lambda _: not lost
    return world


def one_way(lost, first, last):
    """The WAN drops these packets, or the far tap, which sees nothing else, misses them."""
    world = World({"a": "h1", "b": "h1"})
    for n in range(2000):
        world.send(T0 + n * MS, "a", "b", reach=1 if lost and first <= n < last else 2)
    world.taps["b-h1"].blind = lambda time: not lost and first <= (time - T0) // MS - 20 < last
    return world


def leg_gone_at_the_start(lost):
    """Nothing reaches b, or its mirror has only ever had what leaves."""
    world = World({"a": "h1", "b": "h1"})
    for n in range(100):
        world.send(T0 + n * 10 * MS, "a", "b", reach=1 if lost else 2)
        world.send(T0 + n * 10 * MS + 5 * MS, "b", "a")
    world.taps["b-h1"].blind = lambda time: not lost and (time - T0) % (10 * MS) == 0
    return world


def lasting_delay(lost):
    """One-way traffic comes too late from some moment on, or the far clock steps."""
    world = World({"a": "h1", "b": "h1"})
    for n in range(100):
        world.send(T0 + n * 10 * MS, "a", "b", wan=20 * MS + (3 * S if lost and n >= 50 else 0))
    world.taps["b-h1"].stamp = lambda time: time + (3 * S if not lost and time >= T0 + 520 * MS else 0)
    return world


def strays_among_lone_flows(lost):
    """The WAN loses a few packets, and a few of b's take another door. Or b's tap misses both kinds."""
    world = World({"a": "h1", "b": "h1"})
    for n in range(1000):
        world.send(T0 + n * 4 * MS, "a", "b", wan=21 * MS, reach=1 if lost and n % 50 == 25 else 2)
        world.send(T0 + n * 4 * MS, "b", "a")
    missed = {T0 + n * 4 * MS + later for n in range(25, 1000, 50) for later in (0, 21 * MS)}
    world.taps["b-h1"].blind = missed.__contains__
    return world


CASES = {
    "strays among lone flows": strays_among_lone_flows,
    "an idle standby": idle_standby,
    "a blink of a one-way tap": lambda lost: one_way(lost, 1000, 1020),
    "an outage of all that a tap sees": lambda lost: one_way(lost, 500, 1500),
    "a leg that is gone at the start": leg_gone_at_the_start,
    "a lasting delay": lasting_delay,
}


def losses(world):
    return sum(not passage.exits for passages in world.truth.values() for passage in passages)


@pytest.mark.parametrize("case", CASES)
def test_the_captures_are_the_same(case):
    lossy, whole = CASES[case](True), CASES[case](False)
    assert losses(lossy) > losses(whole) == 0
    assert [tap.pcap() for tap in lossy.taps.values()] == [tap.pcap() for tap in whole.taps.values()]


def test_strays_and_a_leak_of_both_taps_of_a_site_give_the_same_captures(tmp_path):
    """Among lone flows, once a second. The strays take another door, and the WAN loses as many packets."""
    leaky, lossy = worlds = [World({"a": "h1", "b": "e1 h1"}) for _ in range(2)]
    for world in worlds:
        world.random.randrange = lambda low, high: low
        for n in range(2000):
            time, is_hit = T0 + n * 5 * MS, n % 200 == 100
            for tap in ("b-e1", "b-h1"):
                world.taps[tap].wire = (lambda packet: []) if is_hit else plain
            world.send(time, "a", "b", reach=1 if is_hit and world is lossy else 3)
            world.send(time, "b", "a")
        world.chatter(T0 - S, T0 + 14 * S)
    assert result_of_both(leaky, lossy, tmp_path)["lost"] == 0


def test_a_proxy_of_all_that_a_lane_carries_and_an_outage_beside_local_logging_give_the_same_captures(tmp_path):
    proxied, outage = worlds = [World({"a": "e1", "b": "e1"}) for _ in range(2)]
    proxied.taps["b-e1"].rewrite = by_a_balancer
    for world in worlds:
        for n in range(200):
            time, packet = T0 + n * 100 * MS, world.packet("a", "b", src_port=40_000, dst_port=514)
            world.send(time, "a", "b", packet, reach=2 - (world is outage))
            if world is outage:
                world.taps["b-e1"].hear(time + 20 * MS, plain(by_a_balancer(replace(packet, ttl=packet.ttl - 2))))
        world.chatter(T0 - S, T0 + 24 * S)
    assert result_of_both(proxied, outage, tmp_path)["unknown"] == 200


def test_a_lost_ping_to_a_silent_subnet_and_one_that_a_router_takes_give_the_same_captures(tmp_path):
    """The router lies before b's tap, and does not answer."""
    taken, lost = worlds = [World({"a": "h1", "b": "h1"}) for _ in range(2)]
    for world in worlds:
        steady(world)
        world.taps["b-h1"].wire = lambda packet: []
        ping = Packet(world.host("a"), "10.2.8.1", 1, payload=b"\x08" + bytes(63))
        world.send(T0 + 5 * S + MS, "a", "b", ping, reach=2 - (world is lost))
    assert result_of_both(taken, lost, tmp_path) == {"sent": 1001, "lost": 0, "unknown": 1}
