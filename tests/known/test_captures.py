"""Open bugs that `analyze` shows on captures with a known truth. journal/bugs/index.md explains the numbers."""

from dataclasses import replace

from frames import Packet, plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import steady, totals


def test_field_5_unfinished_checksums_hide_no_loss(tmp_path):
    world = World({"a": "h1", "b": "h1"})
    world.taps["a-h1"].wire = lambda packet: plain(replace(packet, checksum=0x1234))
    for tap in world.taps.values():
        tap.format.snap = 256
    for n in range(1000):
        packet = world.packet("a", "b", True, src_port=7000, payload=bytes(80) + n.to_bytes(5, "big") + bytes(400))
        sent = T0 + n * 5 * MS + world.random.randrange(5 * MS)
        world.send(sent, "a", "b", packet, world.random.randrange(20 * MS, 40 * MS), reach=2 - (n % 50 == 25))
    world.chatter(T0 - S, T0 + 9 * S)
    assert totals(analyze(world, tmp_path)) == {"sent": 1000, "lost": 20, "unknown": 0}


def test_lanes_21_a_call_on_an_unusual_port_hides_no_loss_of_a_subnet_that_is_cut_off(tmp_path):
    world, port = World({"a": "h1", "b": "h1"}), 27_015
    steady(world, 25)
    forth = Packet("198.51.100.1", "203.0.113.9", src_port=port, dst_port=50_000)
    back = Packet(forth.dst, forth.src, src_port=50_000, dst_port=port)
    for n in range(1250):
        time = T0 + n * 20 * MS
        for tap in world.taps.values():
            for way in (forth, back):
                tap.hear(time, plain(replace(way, payload=b"%200d" % n)))
        if n % 5 == 0:
            world.send(time + MS, "a", "b", replace(world.packet("a", "b"), dst="10.2.8.1"), reach=1)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] > found["unknown"], found
