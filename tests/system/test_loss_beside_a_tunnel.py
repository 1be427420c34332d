"""Half of the flows are in the lane's own tunnel, which only the far tap sees. Any missing packet may be in it."""

import random

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, World
from test_cover_limits import encrypted
from test_odd_captures import totals

FLOWS = 20
RATE = 2000


def is_of_a_tunnelled_flow(n):
    return n % FLOWS >= FLOWS // 2


def half_in_a_tunnel(is_dropped, is_tunnelled=is_of_a_tunnelled_flow, one_in=1, queued=lambda time: 0, packed=1):
    world, frames = World({"a": "h1", "b": "h1"}, one_in=one_in), 0
    for n in range(10 * RATE):
        time, packet = T0 + n * S // RATE, world.packet("a", "b", src_port=7000 + n % FLOWS)
        world.send(time, "a", "b", packet, wan=20 * MS, reach=1 if is_dropped(n) or is_tunnelled(n) else 2)
        if is_tunnelled(n) and not is_dropped(n):
            frames += 1
            if frames % packed == 0:
                arrival = time + 20 * MS + queued(time - T0)
                world.taps["b-h1"].hear(arrival, plain(encrypted(frames, ("10.1.0.1", "10.2.0.1"))))
    world.chatter(T0 - S, T0 + 14 * S)
    return world


def some_of_the_middle(share):
    """Their verdicts read neither the beginning of the traffic nor its end."""
    return set(random.Random(1).sample(range(3 * RATE, 7 * RATE), round(share * 4 * RATE)))


@pytest.mark.parametrize("one_in", [1, 16])
def test_their_odd_packets_that_take_the_tunnel_are_not_lost(tmp_path, one_in):
    strays = some_of_the_middle(0.02)
    world = half_in_a_tunnel(lambda n: False, lambda n: is_of_a_tunnelled_flow(n) or n in strays, one_in)
    assert totals(analyze(world, tmp_path))["lost"] == 0


def lost_of_odd_packets(folder, **tunnel):
    """Nothing is dropped."""
    strays = some_of_the_middle(0.02)
    world = half_in_a_tunnel(lambda n: False, lambda n: is_of_a_tunnelled_flow(n) or n in strays, **tunnel)
    return totals(analyze(world, folder))["lost"]


def test_nor_are_they_if_it_packs_two_into_a_frame(tmp_path):
    assert lost_of_odd_packets(tmp_path, packed=2) == 0


def test_nor_while_its_queue_fills_fast(tmp_path):
    assert lost_of_odd_packets(tmp_path, queued=lambda time: max(0, min(time - 4 * S, 6 * S - time) // 2)) == 0


def test_nor_while_it_fills_slowly(tmp_path):
    assert lost_of_odd_packets(tmp_path, queued=lambda time: max(0, min(time - 3 * S, 9 * S - time) // 10)) == 0


def test_an_odd_packet_in_the_place_of_one_that_the_tunnel_lost_gives_the_same_captures():
    """So the taps' counts can show that the path lost a packet, but not which flow did."""
    clear, tunnelled = 4 * RATE + FLOWS // 2 - 1, 4 * RATE + FLOWS // 2
    lost = half_in_a_tunnel(lambda n: n == clear)
    swapped = half_in_a_tunnel(lambda n: n == tunnelled, lambda n: is_of_a_tunnelled_flow(n) or n == clear)
    far = swapped.taps["b-h1"]
    due = T0 + clear * S // RATE + 20 * MS
    far.frames = [(time + S // RATE * (time == due), frame) for time, frame in far.frames]
    assert all(sorted(lost.taps[tap].frames) == sorted(swapped.taps[tap].frames) for tap in lost.taps)
