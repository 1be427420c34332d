"""Plain loss on healthy taps that is unknown for want of a control (journal/bugs/thin-services.md)."""

import random

from players import analyze
from taps import S, T0, World
from test_odd_captures import totals


def test_loss_is_found_among_thousands_of_thin_udp_services(tmp_path):
    world, chance = World({"a": "h1", "b": "h1"}, one_in=16), random.Random(1)
    for n in range(50_000):
        flow = chance.randrange(3000)
        packet = world.packet("a", "b", src_port=40_000 + flow, dst_port=10_000 + flow, ip_id=1 + n)
        world.send(T0 + n * S // 5000, "a", "b", packet, reach=2 - (chance.random() < 0.03))
    world.chatter(T0 - S, T0 + 14 * S)
    found = totals(analyze(world, tmp_path))
    assert found["lost"] >= 99 * found["unknown"], found
