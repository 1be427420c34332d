"""Tunnels whose frames account for the missing packets, one for one, and the real loss that they must not hide."""

from dataclasses import replace

import pytest
from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, US, World
from test_cover_limits import declared, encrypted, of_four_flows
from test_odd_captures import totals

TAPS = {"a-e1": -100 * US, "a-h1": 0, "b-h1": 20 * MS, "b-e1": 20_100 * US}


def beside_a_plain_flow(way_of):
    """A flow sends 50 packets a second in the clear, and 5 more by a tunnel between the sites' own addresses. For each
    of those, `way_of` gives a letter for each tap: it sees the packet in the clear (c) or in the tunnel (t)."""
    world = World({"a": "e1 h1", "b": "e1 h1"}, wait_ms=500)
    for n in range(1000):
        time = T0 + n * 20 * MS
        world.send(time + 5 * MS, "a", "b", world.packet("a", "b", src_port=5000))
        inner = world.packet("a", "b", src_port=5000)
        outer = Packet("10.1.0.200", "10.2.0.200", 17, 51820, 51820, b"\4\0\0\0" + 7 * inner.payload[:8] + b"four")
        for (tap, later), form in zip(TAPS.items(), way_of(n) if n % 20 < 2 else ""):
            world.taps[tap].hear(time + 7 * MS + later, plain(inner if form == "c" else outer))
    world.chatter(T0 - S, T0 + 24 * S)
    return world


@pytest.mark.parametrize("delivered_one_in, dropped", [(2, 50), (40, 75)])
def test_a_thin_tunnel_that_ends_before_the_far_edge_is_not_lost_there(tmp_path, delivered_one_in, dropped):
    rows = analyze(beside_a_plain_flow(lambda n: "ct" if n % delivered_one_in else "cttc"), tmp_path)
    assert totals(rows, "ingress")["lost"] == 0
    assert totals(rows, "end_to_end")["lost"] == dropped


def test_nor_is_one_that_ends_in_the_wan(tmp_path):
    assert totals(analyze(beside_a_plain_flow(lambda n: "ctcc" if n % 40 == 0 else ""), tmp_path))["lost"] == 0


def test_one_that_the_wan_drops_wholly_is_lost(tmp_path):
    assert totals(analyze(beside_a_plain_flow(lambda n: "tt"), tmp_path))["lost"] == 100


@pytest.mark.parametrize("one_in", [1, 16])
def test_strays_hide_no_outage_of_a_busy_one(tmp_path, one_in):
    """The tunnel is down for 10 s, while another flow crosses and one stray a second arrives in it."""
    world = World({"a": "h1", "b": "h1"}, one_in=one_in)
    for n in range(16_000):
        time, packet = T0 + n * MS, world.packet("a", "b", src_port=5000)
        world.send(time, "a", "b", packet)
        world.send(time, "a", "b", encrypted(n, ("10.1.0.200", "10.2.0.200")), reach=2 - (3000 <= n < 13_000))
        if n % (1000 // one_in) == 0:
            world.taps["b-h1"].hear(time, plain(world.packet("a", "b", src_port=5000)))
    world.chatter(T0 - S, T0 + 20 * S)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > 99 * found["unknown"] and found["lost"] * one_in > 9000, found


def test_a_new_tunnels_lone_frame_hides_no_whole_second_of_identical_packets(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for n in range(2000):
        world.send(T0 + n * 10 * MS, "a", "b", of_four_flows(world, n))
        if n % 5 == 0:
            beat = world.packet("a", "b", src_port=6000, payload=b"alive")
            world.send(T0 + n * 10 * MS + MS, "a", "b", beat, reach=2 - (n >= 300))
    for second in range(4, 20, 3):
        frame = encrypted(0, (f"198.51.100.{second}", "203.0.113.9"))
        world.taps["b-h1"].hear(T0 + second * S + 300 * MS, plain(frame))
    world.chatter(T0 - S, T0 + 24 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 2400, "lost": 311, "unknown": 29}
    assert totals(analyze(declared(world), tmp_path)) == {"sent": 2400, "lost": 328, "unknown": 12}


def test_a_standby_tunnels_keepalives_hide_no_long_outage(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    for n in range(3000):
        # The lane is quiet just as each keepalive comes.
        time = T0 + n * 10 * MS + 60 * MS * (25 < n % 200 < 32 and n % 200 != 28)
        world.send(time, "a", "b", world.packet("a", "b", src_port=7000), reach=2 - (800 <= n < 2400))
    for n in range(15):
        world.taps["b-h1"].hear(T0 + 2 * n * S + 300 * MS, plain(encrypted(n, ("10.1.9.1", "10.2.9.1"))))
    world.chatter(T0 - S, T0 + 34 * S)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] + found["unknown"] == 1600 and found["unknown"] <= 9 * 16, found


def with_short_flows(frames_at):
    """Long flows lose a tenth of their packets, and twice a second a short flow's only packet goes missing. The far
    tap sees an outside tunnel's frames, from before the lane begins."""
    world = World({"a": "h1", "b": "h1"})
    for n in range(2000):
        world.send(T0 + n * 10 * MS, "a", "b", of_four_flows(world, n), reach=2 - (n % 10 == 3))
        if n % 5 == 0:
            world.send(
                T0 + n * 10 * MS + MS, "a", "b", world.packet("a", "b", src_port=10_000 + n), reach=2 - (n % 50 == 0)
            )
    for n, time in enumerate([-4 * S, *frames_at]):
        world.taps["b-h1"].hear(T0 + time, plain(encrypted(n)))
    world.chatter(T0 - 4 * S, T0 + 24 * S)
    return world


@pytest.mark.parametrize("gap, hidden", [(25 * S, 4), (5 * S, 44), (20 * MS, 240)], ids=["idle", "keepalives", "busy"])
def test_short_flows_are_lost_beside_a_vpn_user_who_is_declared(tmp_path, gap, hidden):
    world = with_short_flows(range(-4 * S + gap, 24 * S, gap))
    assert totals(analyze(world, tmp_path)) == {"sent": 2400, "lost": 240 - hidden, "unknown": hidden}
    assert totals(analyze(declared(world), tmp_path)) == {"sent": 2400, "lost": 240, "unknown": 0}


def test_one_direction_of_a_wans_numbered_gre_hides_no_loss(tmp_path):
    def in_gre(packet, number):
        header = b"\x10\0\x08\0" + number.to_bytes(4, "big")
        return plain(Packet("10.1.250.1", "10.2.250.1", 47, payload=header + plain(packet)[0][14:]))

    world, bgp = World({"a": "h1", "b": "h1"}), Packet("10.2.255.1", "10.2.255.2", 6, src_port=40_000, dst_port=179)
    for n in range(1000):
        frames = in_gre(replace(bgp, seq=n) if n % 100 == 0 else world.packet("a", "b"), n)
        world.taps["a-h1"].hear(T0 + n * 10 * MS, frames)
        world.taps["b-h1"].hear(T0 + n * 10 * MS + 20 * MS, frames * (n % 50 != 25))
    world.chatter(T0 - S, T0 + 14 * S)
    assert totals(analyze(world, tmp_path))["lost"] == 20
