"""What probes say beyond their samples: fragments, hop limits, and the frames that show a tap to work."""

from collections import Counter
from dataclasses import replace

import pytest
from frames import ARP, MACS, Packet, ethernet, fragments, ip, plain
from players import analyze
from taps import MS, S, T0, US, World

LLDP = b"\x01\x80\xc2\0\0\x0e" + MACS[6:] + b"\x88\xcc" + bytes(46)
STP = b"\x01\x80\xc2\0\0\0" + MACS[6:] + b"\0\x27\x42\x42\x03" + bytes(43)
SOLICITATION = b"\x33\x33\0\0\0\2" + ethernet(ip(Packet("fe80::1", "ff02::2", proto=58)))[6:]
BFD = ethernet(ip(Packet("192.0.2.1", "192.0.2.2", src_port=49152, dst_port=3784, payload=bytes(24), ttl=255)))
OSPF = b"\x01\0\x5e\0\0\5" + ethernet(ip(Packet("192.0.2.1", "224.0.0.5", proto=89, payload=bytes(44), ttl=1)))[6:]


def totals(world, folder, segment="wan", seconds=range(-1, 100)):
    """Of the path rows from a to b: the counts, and how many rows give each reason."""
    found = Counter()
    for row in analyze(world, folder):
        is_wanted = (row["src_site"], row["segment"], row["flow"]) == ("a", segment, None)
        if is_wanted and row["time"] - T0 // S in seconds:
            found.update({count: row[count] for count in ("sent", "lost", "unknown")})
            found.update(cause["reason"] for cause in row["unknown_because"])
    return found


def split(size, keep=lambda packet, index: True):
    return lambda packet: [
        ethernet(piece) for index, piece in enumerate(fragments(packet, size)) if keep(packet, index)
    ]


def datagrams(world, v6, count=400, own_ids=True):
    """Some straddle the edge of a slot."""
    for n in range(count):
        packet = world.packet("a", "b", v6=v6, src_port=5000, ip_id=n * own_ids)
        yield T0 + n * 10 * MS - US, replace(packet, payload=packet.payload[:8] + bytes(2992), seq=n)
    world.chatter(T0 - S, T0 + 8 * S)


@pytest.mark.parametrize("v6", [False, True])
@pytest.mark.parametrize("own_ids", [True, False])
@pytest.mark.parametrize("near_size", [1480, 4000], ids=["by the host", "on the way"])
def test_a_datagram_that_lacks_a_fragment_is_lost(v6, own_ids, near_size, tmp_path):
    world = World({"a": "h1", "b": "h1"})
    world.taps["a-h1"].wire = split(near_size)
    world.taps["b-h1"].wire = split(1000, lambda packet, index: packet.seq % 10 or index != 1 + packet.seq // 10 % 3)
    for time, packet in datagrams(world, v6, own_ids=own_ids):
        world.send(time, "a", "b", packet)
    assert totals(world, tmp_path) == Counter(sent=400, lost=40)


def test_a_fragment_is_lost_only_in_the_segment_that_dropped_it(tmp_path):
    world = World({"a": "e1 h1", "b": "e1 h1"})
    world.taps["a-e1"].wire = split(1000)
    for name in ("a-h1", "b-h1", "b-e1"):
        world.taps[name].wire = split(1000, lambda packet, index: packet.seq % 10 or index != 2)
    for time, packet in datagrams(world, False):
        world.send(time, "a", "b", packet)
    lost = [totals(world, tmp_path, segment)["lost"] for segment in ("egress", "wan", "ingress", "end_to_end")]
    assert lost == [40, 0, 0, 40]


@pytest.mark.parametrize("far", ["b-h1", "b-h2"])
@pytest.mark.parametrize("later, lost", [(-300 * MS, 0), (-US, 0), (US, 0), (900 * MS, 0), (2600 * MS, 100)])
def test_fragments_may_come_in_any_order_and_by_any_handoff(far, later, lost, tmp_path):
    world = World({"a": "h1", "b": "h1 h2"})
    world.taps["b-h1"].wire = split(1000, lambda _, index: index == 0)
    for time, packet in datagrams(world, False, count=100):
        world.send(time, "a", "b", packet, wan=400 * MS)
        world.taps[far].hear(time + 400 * MS + later, split(1000)(packet)[:0:-1])
    assert totals(world, tmp_path) == Counter(sent=100, lost=lost)


@pytest.mark.parametrize("gap", [3 * MS, 300 * MS])
def test_identical_datagrams_do_not_make_up_for_each_others_fragments(gap, tmp_path):
    world = World({"a": "h1", "b": "h1"})
    far = world.taps["b-h1"]
    for time, packet in datagrams(world, False, count=200):
        for twin in range(1 + (packet.seq % 20 == 0)):
            far.wire = split(1000, lambda _, index: packet.seq % 20 or index != 1 + twin)
            world.send(time + twin * gap, "a", "b", packet)
    found = totals(world, tmp_path)
    assert (found["sent"], found["lost"] + found["unknown"]) == (210, 20)


def test_fragments_that_went_by_another_handoff_in_numbers_are_not_loss(tmp_path):
    world = World({"a": "h1", "b": "h1 h2"})
    world.taps["b-h1"].wire = split(1000, lambda _, index: index == 0)
    for time, packet in datagrams(world, False, count=2000):
        time = T0 + (time - T0) // 10
        world.send(time, "a", "b", packet)
        world.taps["b-h2"].hear(time + 20 * MS, split(1000)(packet)[1:])
    found = totals(world, tmp_path)
    assert (found["sent"], found["lost"]) == (2000, 0)


@pytest.mark.parametrize("v6", [False, True])
def test_a_traceroute_is_not_loss_but_what_could_have_arrived_is(v6, tmp_path):
    hops = 5
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].rewrite = lambda packet: replace(packet, ttl=packet.ttl - hops + 2)
    for n in range(400):
        time = T0 + n * 10 * MS
        world.send(time, "a", "b", world.packet("a", "b", v6=v6), reach=2 - (n % 40 == 0))
        low = world.packet("a", "b", v6=v6, src_port=5000, ttl=hops + 1)
        world.send(time + MS, "a", "b", low, reach=2 - (n % 40 == 0))
    for ttl in range(2, 10):
        probe = replace(world.packet("a", "b", v6=v6, dst_port=33434 + ttl, ttl=ttl), src=world.host("a", v6, 77))
        world.send(T0 + S + ttl * 30 * MS, "a", "b", probe, reach=1 + (ttl > hops))
    world.send(T0 + 2 * S, "a", "b", world.packet("a", "b", v6=v6, ttl=25), reach=1)
    world.chatter(T0 - S, T0 + 8 * S)
    assert totals(world, tmp_path) == Counter(sent=809, lost=21, unknown=4, ttl_expired=1)


def one_way_traffic(world, lost):
    for n in range(70 * 20):
        world.send(T0 + n * 50 * MS + MS, "a", "b", reach=2 - lost(n))


def repeat(tap, frame, gap, times=range(-2 * S, 75 * S)):
    tap.frames += [(T0 + time, frame) for time in times[::gap]]


@pytest.mark.parametrize("far", ["h1", "h1 h2"])
@pytest.mark.parametrize("frame, gap", [(LLDP, 15 * S), (STP, 100 * MS), (SOLICITATION, 4 * S), (ARP, 10 * S)])
def test_a_lost_mirror_is_unknown_whatever_its_port_still_gets(far, frame, gap, tmp_path):
    world = World({"a": "h1", "b": far})
    one_way_traffic(world, lost=lambda n: False)
    for tap in world.taps.values():
        repeat(tap, BFD, S)
    dark = world.taps["b-h1"]
    dark.frames = [(time, seen) for time, seen in dark.frames if not 10 * S <= time - T0 < 60 * S]
    repeat(dark, frame, gap)
    assert totals(world, tmp_path) == Counter(sent=1400, unknown=1000, tap_silent=50)


@pytest.mark.parametrize("frame, gap", [(BFD, S), (OSPF, 10 * S), (ARP, 200 * MS)])
def test_an_idle_standby_with_steady_frames_vouches_and_an_outage_is_loss(frame, gap, tmp_path):
    world = World({"a": "h1", "b": "h1 h2"})
    one_way_traffic(world, lost=lambda n: 400 <= n < 1200)
    for name in ("a-h1", "b-h1"):
        repeat(world.taps[name], BFD, 50 * MS)
    repeat(world.taps["b-h2"], frame, gap)
    assert totals(world, tmp_path) == Counter(sent=1400, lost=800)


def test_a_tap_that_never_saw_its_mirror_vouches_for_nothing(tmp_path):
    world = World({"a": "h1", "b": "h1 h2"})
    world.taps["b-h1"].wire = lambda packet: [] if packet.src_port % 2 else plain(packet)
    one_way_traffic(world, lost=lambda n: False)
    for name in ("a-h1", "b-h1"):
        repeat(world.taps[name], BFD, S)
    repeat(world.taps["b-h2"], LLDP, 15 * S)
    found = totals(world, tmp_path, seconds=range(60))
    assert (found["lost"], found["unknown"]) == (0, 600)
