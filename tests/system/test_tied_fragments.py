"""One fragmented message goes to two hosts, and a tap gives all its frames one stamp."""

from dataclasses import replace

import pytest
from frames import ethernet, fragments
from players import analyze
from taps import MS, S, T0, World
from translated import fates


@pytest.mark.parametrize("v6", [False, True])
def test_a_whole_datagram_does_not_take_the_torn_fragments_of_another(tmp_path, v6):
    world = World({"a": "h1", "b": "h1"})
    hosts = [world.host("b", v6, number) for number in (1, 2)]
    for n in range(300):
        time, message = T0 + n * 20 * MS + n, world.packet(
            "a", "b", v6, src_port=7000, payload=world.random.randbytes(2000)
        )
        for place, host in enumerate(hosts):
            frames = [ethernet(piece) for piece in fragments(replace(message, dst=host, ip_id=2 * n + place + 1), 1400)]
            world.taps["a-h1"].frames += [(time, frame) for frame in frames]
            world.taps["b-h1"].frames += [(time + 10 * MS, frame) for frame in frames[: 1 if n % 10 == place else 2]]
    world.chatter(T0 - S, T0 + 10 * S)
    rows = analyze(world, tmp_path)
    assert [fates(rows, dst=host) for host in hosts] == [{"delivered": 270, "lost": 30}] * 2
