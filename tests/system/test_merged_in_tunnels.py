"""Frames that offload merged inside a tunnel, in captures that do not say so."""

from dataclasses import replace
from random import Random

import pytest
from frames import TUNNELS, Packet, ethernet, ip
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals

TENANTS = ("192.168.0.1", "192.168.0.2")
ENDS = ("10.1.0.1", "10.2.0.1")


def with_trains(wrap, merge, proto=6, count=5, size=1400, merging="b-h1", hosts=TENANTS):
    """Trains of `count` packets cross whole. Of every third, one tap gets only the frame that `merge` makes."""
    world, data = World({"a": "h1", "b": "h1"}), Random(1)
    for n in range(0, 300 * count, count):
        packets = [
            Packet(*hosts, proto, 40_000, 80, data.randbytes(size), seq=number * size, ip_id=number)
            for number in range(n, n + count)
        ]
        for tap, later in (("a-h1", 0), ("b-h1", 20 * MS)):
            is_merged = tap == merging and n % (3 * count) == 0
            datagrams = [merge(wrap, packets)] if is_merged else [wrapped(wrap, packet) for packet in packets]
            world.taps[tap].hear(T0 + n * 4 * MS + later, map(ethernet, datagrams))
    world.chatter(T0 - S, T0 + 10 * S)
    return world


def wrapped(wrap, packet):
    datagram = TUNNELS[wrap](ip(packet), ENDS)
    # A tunnel's source port goes by the flow inside.
    return datagram[:20] + b"\xc3\x50" + datagram[22:] if datagram[9] == 17 else datagram


def joined_inside(wrap, packets):
    return wrapped(wrap, replace(packets[0], payload=b"".join(one.payload for one in packets)))


def with_no_outer_length(wrap, packets):
    datagram = joined_inside(wrap, packets)
    return datagram[:2] + bytes(2) + datagram[4:]


def datagrams_joined(wrap, packets):
    datagrams = [wrapped(wrap, packet) for packet in packets]
    port = int.from_bytes(datagrams[0][22:24], "big")
    return ip(Packet(*ENDS, 17, 50_000, port, b"".join(datagram[28:] for datagram in datagrams)))


def reasons_in(rows):
    return {(cause["reason"], cause["probe"]) for row in rows if row["sent"] for cause in row["unknown_because"]}


def check_that_offload_is_named(world, merging, folder):
    rows = analyze(world, folder)
    assert totals(rows)["lost"] == 0 and reasons_in(rows) == {("offload", merging)}


@pytest.mark.parametrize("wrap", ["vxlan", "geneve", "gre", "ip in ip"])
@pytest.mark.parametrize("proto, count, size", [(6, 5, 1400), (6, 2, 700), (17, 5, 1200)])
def test_tenants_packets_that_the_far_tap_sees_joined_are_not_lost(tmp_path, wrap, proto, count, size):
    check_that_offload_is_named(with_trains(wrap, joined_inside, proto, count, size), "b-h1", tmp_path)


@pytest.mark.parametrize("wrap", ["vxlan", "gre"])
def test_a_near_tap_that_counts_several_segments_as_one_says_so(tmp_path, wrap):
    check_that_offload_is_named(with_trains(wrap, joined_inside, merging="a-h1"), "a-h1", tmp_path)


@pytest.mark.parametrize("merging", ["a-h1", "b-h1"])
@pytest.mark.parametrize("hosts", [TENANTS, ("10.1.0.9", "10.2.0.9")], ids=["tenants", "the-sites-own"])
@pytest.mark.parametrize(
    "wrap, merge", [("vxlan", datagrams_joined), ("geneve", datagrams_joined), ("gre", with_no_outer_length)]
)
def test_a_frame_whose_tunnel_was_merged_is_offload(tmp_path, wrap, merge, hosts, merging):
    check_that_offload_is_named(with_trains(wrap, merge, merging=merging, hosts=hosts), merging, tmp_path)


def test_a_long_trailer_in_a_tunnel_is_no_merge(tmp_path):
    def with_a_trailer(wrap, packets):
        return ip(Packet(*ENDS, 17, 50_000, 4789, wrapped(wrap, packets[0])[28:] + bytes(range(100))))

    rows = analyze(with_trains("vxlan", with_a_trailer, count=1, size=1000), tmp_path)
    assert totals(rows) == {"sent": 300, "lost": 0, "unknown": 0} and not reasons_in(rows)
