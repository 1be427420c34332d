"""Multicast through hubs whose taps alone do not show where a packet came from, or went."""

from pathlib import Path

import pytest
from harness import sojourn
from players import analyze
from taps import S
from test_multicast import Feed, fates, way


def test_no_receiver_has_legs_at_a_hub_that_does_not_feed_it():
    sojourn("scenarios", Path(__file__).with_name("two_hubs.toml"), "--seed", 3, "--seeds", 3, "--one-in", 1)


def test_a_thin_group_beside_two_hubs_has_no_wrong_leg():
    scenario = Path(__file__).with_name("thin_group.toml")
    table = sojourn("scenarios", scenario, "--seeds", 40, "--one-in", 16, check=False).stdout
    assert "40 runs: 0 with a wrong row" in table, table


def test_a_group_that_moves_to_one_of_two_hubs_has_its_legs_there_at_once():
    sojourn("scenarios", Path(__file__).with_name("group_moves_to_a_hub.toml"), "--seeds", 20, "--one-in", 1)


def test_a_copy_that_leaves_a_hub_does_not_enter_it_where_the_way_in_was_missed(tmp_path):
    """The hub b gets the group at h1, which misses one packet in ten, and sends it on by h2."""
    world = Feed(b="e1 h1 h2", c="e1 h2")
    world.keys["c"] = 'via = ["b"]'

    def way_of(tick):
        taps = way("b") | {"b-h2": 5, "c-h2": 8, "c-e1": 9}
        return {name: hops for name, hops in taps.items() if name != "b-h1" or tick % 10}

    rows = analyze(world.run(way_of), tmp_path)
    assert fates(rows, "b", "ingress") == {"delivered": 360}
    assert fates(rows, "b") == {"delivered": 400}
    wan = [row for row in rows if (row["dst_site"], row["segment"]) == ("b", "wan") and row["delay_us"]]
    assert {row["delay_us"]["max"] for row in wan} == {9000}


@pytest.mark.parametrize(
    "fed_by, legs",
    [
        ("", {"b-h2": {"repeats": 400}, "c-h2": {"repeats": 400}}),
        ('fed_by = { d = ["b"] }', {"b-h2": {"delivered": 400}, "c-h2": {}}),
        ('fed_by = { d = ["c"] }', {"b-h2": {}, "c-h2": {"delivered": 400}}),
    ],
    ids=["undeclared", "b", "c"],
)
def test_only_the_file_says_which_of_two_hubs_on_one_carrier_feeds_a_receiver(tmp_path, fed_by, legs):
    """Both hubs send the group on over Green. D gets it 12 ms after b sent it, or 6 ms after c did."""
    hubs = {"a-e1": 0, "a-h1": 1, "b-h1": 3, "b-h2": 4, "c-h1": 5, "c-h2": 6}
    captures = []
    for feeder, hops in (("b-h2", 4), ("c-h2", 2)):
        world = Feed(b="e1 h1 h2", c="e1 h1 h2", d="h2")
        world.extra_settings = f'[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = ["d"]\n{fed_by}\n'
        world.keys["d"] = 'via = ["b", "c"]'
        folder = tmp_path / feeder
        folder.mkdir()
        rows = analyze(world.run(lambda _: hubs | {"d-h2": hubs[feeder] + hops}), folder)
        captures.append({file.name: file.read_bytes() for file in folder.rglob("*.pcap*")})
        assert {tap: fates(rows, "d", "leg", **{"from": tap}) for tap in legs} == legs
        reasons = {cause["reason"] for row in rows if row["dst_site"] == "d" for cause in row["unknown_because"]}
        assert reasons == (set() if fed_by else {"way_unknown"})
    assert captures[0] and captures[0] == captures[1]


def test_beside_blind_taps_nothing_shows_whether_a_hub_passes_a_group_on(tmp_path):
    """The hub b receives the group too. The captures of its way out, and of c, end before the group begins."""
    captures = []
    for name, onward in (("direct", {"c-h1": 8}), ("through", {"b-h2": 5, "c-h2": 8})):
        world = Feed(b="e1 h1 h2", c="h1 h2")
        world.keys["c"] = 'via = ["b"]'
        world.run(lambda _: way("b") | onward)
        began = min(frame[0] for frame in world.taps["a-h1"].frames) + S // 2
        for blind in ("b-h2", "c-h1", "c-h2"):
            world.taps[blind].frames[:] = [frame for frame in world.taps[blind].frames if frame[0] < began]
        folder = tmp_path / name
        folder.mkdir()
        rows = analyze(world, folder)
        captures.append({file.name: file.read_bytes() for file in folder.rglob("*.pcap*")})
        assert fates(rows, "c", "leg", **{"from": "a-h1"}) == {"unknown": 400}
        assert fates(rows, "c", "leg", **{"from": "b-h1"}) == {"repeats": 400}
        assert fates(rows, "c", "transit") == {"repeats": 400}
    assert captures[0] and captures[0] == captures[1]


def test_with_the_source_and_its_way_in_blind_a_hubs_one_frame_may_be_coming_or_going(tmp_path):
    """The group reaches b and c directly over Green, or b gets it over the other carrier and sends it on."""
    captures = []
    for name, before in (("direct", {"a-h2": 1}), ("through", {"a-h1": 1, "b-h1": 4})):
        world = Feed(a="h1 h2", b="h1 h2", c="h2")
        world.keys["c"] = 'via = ["b"]'
        world.run(lambda _: before | {"b-h2": 5, "c-h2": 8})
        began = min(frame[0] for frame in world.taps["a-h1"].frames) + S // 2
        for blind in ("a-h1", "a-h2", "b-h1"):
            world.taps[blind].frames[:] = [frame for frame in world.taps[blind].frames if frame[0] < began]
        folder = tmp_path / name
        folder.mkdir()
        rows = analyze(world, folder)
        captures.append({file.name: file.read_bytes() for file in folder.rglob("*.pcap*")})
        assert fates(rows, "c", "leg") == {"repeats": 400}
        assert any(row["unknown_because"] for row in rows if (row["dst_site"], row["segment"]) == ("c", "leg"))
    assert captures[0] and captures[0] == captures[1]
