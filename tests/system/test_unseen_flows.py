"""A last tap that lacks whole flows, as when one link of a bundle is not mirrored."""

import random

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, US, World


@pytest.mark.parametrize("is_lossy", [False, True])
def test_short_flows_that_a_last_tap_lacks_are_not_lost(tmp_path, is_lossy):
    world, chance = World({"a": "h1", "b": "e1 h1"}, 16), random.Random(1)
    for flow in range(3500):
        is_mirrored = chance.random() > 0.2
        for n in range(4):
            time = T0 + flow * 6 * MS + n * 25 * MS
            src, dst = ("a", "b") if (flow + n) % 2 else ("b", "a")
            packet = world.packet(src, dst, src_port=2000 + flow, payload=b"%d" % (4 * flow + n), ip_id=n)
            way = [("a-h1", 0), ("b-h1", 20 * MS), ("b-e1", 20 * MS + 50 * US)]
            if src == "b":
                way = [(tap, 21 * MS - after) for tap, after in way]
            elif is_lossy and flow % 10 == 0:
                way = way[:1]
            for tap, after in way:
                if is_mirrored or tap != "b-e1":
                    world.taps[tap].hear(time + after, plain(packet))
    world.chatter(T0 - S, T0 + 25 * S)
    rows = [row for row in analyze(world, tmp_path) if (row["src_site"], row["flow"]) == ("a", None)]
    lost = {segment: sum(row["lost"] for row in rows if row["segment"] == segment) for segment in ("wan", "ingress")}
    assert lost == {"wan": pytest.approx(700 / 16, rel=0.4) if is_lossy else 0, "ingress": 0}
