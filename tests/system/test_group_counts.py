"""On a thin link, a path's `packets` are right or null though it has a group."""

from dataclasses import replace

import pytest
from players import analyze
from taps import MS, S, T0
from translated import Translated

GROUP = "239.1.1.1"


def with_a_group(sites, receivers, keys):
    world = Translated("auto", sites, keys)
    world.extra_settings = f'[[multicast]]\ngroups = ["{GROUP}/32"]\nreceivers = {list(receivers)}\n'.replace("'", '"')
    world.chatter(T0 - S, T0 + 12 * S)
    return world


def counts_of(rows, path, segment):
    rows = [row for row in rows if (row["src_site"], row["dst_site"], row["segment"]) == (*path, segment)]
    return [(row["from"], row["packets"]) for row in rows if not row["flow"] and 1 <= row["time"] - T0 // S < 7]


@pytest.mark.parametrize("link_mbps", [5, 20])
def test_a_source_with_no_room_to_count_every_direction_gives_no_part_for_the_whole(tmp_path, link_mbps):
    others = "bcdefghijklm"
    world = with_a_group(dict.fromkeys("a" + others, "h1"), others, {"a": f"link_mbps = {link_mbps}"})
    for n in range(800):
        world.carry(T0 + n * 10 * MS, ("a-h1", replace(world.packet("a", "b"), dst=GROUP)))
        for site in others:
            world.send(T0 + n * 10 * MS, "a", site, world.packet("a", site))
    rows = analyze(world, tmp_path)
    told = {packets for site in others for _, packets in counts_of(rows, ("a", site), "wan")}
    assert told == {200} or (link_mbps == 5 and None in told and told <= {200, None})


@pytest.mark.parametrize("link_mbps", [20, 10_000])
def test_a_hub_counts_no_group_at_the_hand_off_that_sends_it_on(tmp_path, link_mbps):
    keys = {"a": 'via = ["c"]', "c": f"link_mbps = {link_mbps}"}
    world = with_a_group({"a": "h1", "b": "h1", "c": "e1 h1 h2"}, "bc", keys)
    for n in range(800):
        time, packet = T0 + n * 10 * MS, replace(world.packet("a", "b"), dst=GROUP)
        world.carry(time, *[(tap, packet) for tap in ("a-h1", "c-h1", "c-h2", "b-h1")])
        world.carry(time + 11 * MS, ("c-e1", packet))
        for ends, taps in [("ac", "a-h1 c-h1 c-e1"), ("cb", "c-e1 c-h2 b-h1")] * 30:
            world.carry(time, *zip(taps.split(), [world.packet(*ends)] * 3))
    told = set(counts_of(analyze(world, tmp_path), ("a", "c"), "ingress"))
    assert told and told <= {("c-h1", 3100), *([("c-h1", None), ("c-h2", None)] * (link_mbps == 20))}
