"""Pairs of truths that give the same captures, so that no report can tell them apart."""

from taps import MS, S, T0, World

BLUE, RED = 0, 1


def captures(times, way, is_down, strays=()):
    """Packets leave at `times` by `way(time)`. They are lost while `is_down(time, way)`, or by chance at `strays`."""
    world = World({"a": "h1 h2", "b": "h1 h2"})
    for time in times:
        via = way(time)
        world.send(T0 + time * 100 * MS, "a", "b", via=via, reach=2 - (is_down(time, via) or time in strays))
    world.chatter(T0 - S, T0 + 64 * S)
    return [tap.pcap() for tap in world.taps.values()]


def never(time, way):
    return False


def test_a_dead_circuit_that_is_hardly_tried_gives_a_sound_ones_captures():
    def outage(time, way):
        return 200 <= time < 400

    for tries in (), (210, 300):
        times = sorted([*range(200), *tries, *range(400, 600)])
        assert captures(times, lambda time: BLUE, outage) == captures(times, lambda time: BLUE, never, tries)
    assert captures(range(600), lambda time: BLUE, outage) != captures(range(600), lambda time: BLUE, never)


def test_a_dead_circuit_that_traffic_keeps_off_gives_a_standbys_captures():
    def dead_red(time, way):
        return way == RED and time < 300

    def moving_at(moment):
        return lambda time: BLUE if time < moment else RED

    assert captures(range(600), moving_at(300), dead_red) == captures(range(600), moving_at(300), never)
    assert captures(range(600), moving_at(299), dead_red) != captures(range(600), moving_at(299), never)
