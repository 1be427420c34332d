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


def with_trains(wrap, proto, count, size, merge, hosts=TENANTS):
    """Trains of `count` packets cross whole. Of every third, the far tap gets the one frame that `merge` makes."""
    world, data = World({"a": "h1", "b": "h1"}), Random(1)
    for n in range(0, 300 * count, count):
        packets = [
            Packet(*hosts, proto, 40_000, 80, data.randbytes(size), seq=number * size, ip_id=number)
            for number in range(n, n + count)
        ]
        frames = [ethernet(TUNNELS[wrap](ip(packet), ENDS)) for packet in packets]
        world.taps["a-h1"].hear(T0 + n * 4 * MS, frames)
        world.taps["b-h1"].hear(T0 + n * 4 * MS + 20 * MS, frames if n % (3 * count) else [merge(packets)])
    world.chatter(T0 - S, T0 + 10 * S)
    return world


def check_that_merged_packets_are_unknown(world, count, folder):
    rows = analyze(world, folder)
    found = totals(rows)
    assert found["sent"] == 300 * count and found["lost"] == 0 and found["unknown"] <= 100 * count
    assert {cause["reason"] for row in rows if row["unknown"] for cause in row["unknown_because"]} == {"offload"}


@pytest.mark.parametrize("wrap", ["vxlan", "geneve", "gre", "ip in ip"])
@pytest.mark.parametrize("proto, count, size", [(6, 5, 1400), (6, 2, 700), (17, 5, 1200)])
def test_tenants_packets_that_were_joined_are_not_lost(tmp_path, wrap, proto, count, size):
    def join(packets):
        return ethernet(TUNNELS[wrap](ip(replace(packets[0], payload=b"".join(one.payload for one in packets))), ENDS))

    check_that_merged_packets_are_unknown(with_trains(wrap, proto, count, size, join), count, tmp_path)
