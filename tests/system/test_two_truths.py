"""Pairs of networks that differ in what was lost, and give every tap the very same bytes."""

import pytest
from taps import MS, S, T0, World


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
