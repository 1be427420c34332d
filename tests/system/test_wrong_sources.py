"""A clock source that packets contradict is believed on none of its lanes (docs/clocks.md)."""

import os
import random
from itertools import permutations, product

import pytest
from harness import ROOT, sojourn
from players import analyze, final_rows, replay, stream_all
from taps import MS, S, T0, US, World
from test_doubtful_clocks import captures, delays
from test_leaky_taps import soon

WAN_US = 20_000


def sending_one_way(liar, early_by, start=T0, seconds=10):
    """Nothing comes back, so only a's own probes can expose the liar."""
    world = World({"a": "e1 e2 h1", "b": "h1"})
    world.taps[liar].stamp = lambda time: time - early_by
    for n in range(100 * seconds):
        world.send(start + n * 10 * MS, "a", "b", via=n)
    world.chatter(start - 3 * S, start + (seconds + 3) * S)
    return world


def is_true(delay, truth_us=WAN_US):
    return delay["error_bound"] is None or abs(delay["min"] - truth_us) <= delay["error_bound"]


@pytest.mark.parametrize("lie_ms", [1, 20, 700])
def test_wan_rows_do_not_believe_a_handoff_that_its_edges_contradict(tmp_path, lie_ms):
    found = delays(analyze(sending_one_way("a-h1", lie_ms * MS), tmp_path), "wan")
    assert len(found) >= 10 and all(map(is_true, found))


def test_a_handoff_that_another_edge_bears_out_keeps_its_bound(tmp_path):
    found = delays(analyze(sending_one_way("a-e1", -20 * MS), tmp_path), "wan")
    assert len(found) == 10 and all(is_true(delay) and not delay["degraded"] for delay in found)


def test_a_lie_of_seconds_gives_no_loss(tmp_path):
    rows = analyze(sending_one_way("a-h1", 5 * S), tmp_path)
    own = [row for row in rows if (row["segment"], row["from"], row["flow"]) == ("wan", "a-h1", None)]
    assert (sum(row["lost"] for row in rows), sum(row["unknown"] for row in own)) == (0, 1000)


@pytest.mark.parametrize("lie_ms", [20, 700])
def test_a_replay_waits_for_the_review_of_its_clocks(start_cluster, lie_ms):
    world = sending_one_way("a-h1", lie_ms * MS)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    found = delays(final_rows(cluster, T0 - S, T0 + 10 * S), "wan")
    assert len(found) >= 10 and all(map(is_true, found))


@pytest.mark.parametrize("wrong_from_ms", [-5000, 3600])
def test_live_rows_do_not_believe_the_first_seconds_of_a_lie(start_cluster, wrong_from_ms):
    start = soon()
    world = sending_one_way("a-h1", 0, start, seconds=8)
    world.taps["a-h1"].stamp = lambda time: time - 8 * MS * (time > start + wrong_from_ms * MS)
    cluster = start_cluster(world.network(), 1)
    for stream in stream_all(cluster, world).values():
        stream.finish()
    found = delays(final_rows(cluster, start, start + 7 * S), "wan")
    assert len(found) == 8 and all(map(is_true, found))


def with_a_wrong_site(liar, early_by, idle=20 * S, has_short_flows=False):
    """Only a and b answer each other. The thin lanes lead from each of them to c and from d to each of them."""
    world = World({"a": "e1 h1", "b": "e1 h1", "c": "h1", "d": "h1"})
    for kind in "e1", "h1":
        world.taps[f"{liar}-{kind}"].stamp = lambda time: time - early_by
    for time in range(T0, T0 + 30 * S, 50 * MS):
        for src, dst in "ab", "ba":
            world.send(time, src, dst, None if has_short_flows else world.packet(src, dst, src_port=9000))
    for n in range(30):
        for src, dst in "ac", "bc", "da", "db":
            world.send(T0 + n * S + 500 * MS, src, dst, reach=len(world.stages(src)) if n == 10 else 4)
    world.chatter(T0 - idle, T0 + 30 * S + idle)
    return world


def lost_between(rows, src, dst):
    own = (src, dst, "wan", None)
    return sum(row["lost"] for row in rows if (row["src_site"], row["dst_site"], row["segment"], row["flow"]) == own)


def assert_only_a_is_doubted(rows):
    assert [lost_between(rows, *lane) for lane in ("ab", "ba", "ac", "da", "bc", "db")] == [0, 0, 0, 0, 1, 1]
    assert {cause["reason"] for row in rows for cause in row["unknown_because"]} == {"clock_uncertain"}
    assert all(is_true(delay) for src in "abd" for delay in delays(rows, "wan", src))
    good = [row for row in rows if "a" not in (row["src_site"], row["dst_site"])]
    assert not any(row["unknown"] or (row["delay_us"] or {}).get("degraded") for row in good)


@pytest.mark.parametrize("early_by_ms", [1500, -1500, 5000, -5000, 11000, -11000])
def test_a_sites_busy_lane_tells_its_thin_ones_that_all_its_clocks_are_wrong(tmp_path, early_by_ms):
    assert_only_a_is_doubted(analyze(with_a_wrong_site("a", early_by_ms * MS), tmp_path))


@pytest.mark.parametrize("early_by_ms", [8000, -8000])
def test_it_does_so_in_a_replay_too(start_cluster, early_by_ms):
    world = with_a_wrong_site("a", early_by_ms * MS)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    assert_only_a_is_doubted(final_rows(cluster, T0 - 9 * S, T0 + 39 * S))


def reasons_in(rows):
    return {cause["reason"] for row in rows for cause in row["unknown_because"]}


@pytest.mark.parametrize("early_by_s", [18, -18])
@pytest.mark.parametrize("has_short_flows", [False, True])
def test_a_lie_beyond_what_scouts_read_gives_no_loss(tmp_path, early_by_s, has_short_flows):
    world = with_a_wrong_site("a", early_by_s * S, 0, has_short_flows)
    world.send(T0 + (25 if early_by_s > 0 else 5) * S, "a", "d")
    rows = analyze(world, tmp_path)
    assert [lost_between(rows, *lane) for lane in ("ab", "ba", "ac", "ad", "da", "bc", "db")] == [0] * 5 + [1, 1]
    of_a = [row for row in rows if "a" in (row["src_site"], row["dst_site"])]
    assert reasons_in(of_a) == {"clock_uncertain"}
    assert reasons_in(row for row in rows if "a" not in (row["src_site"], row["dst_site"])) == {"not_capturing"}


def with_short_flows(early_by_s, gap_ms, seconds=60):
    world = World({"a": "h1", "b": "h1"})
    world.taps["a-h1"].stamp = lambda time: time - early_by_s * S
    for n, time in enumerate(range(T0, T0 + seconds * S, gap_ms * MS)):
        world.send(time, "a", "b", world.packet("a", "b", src_port=20000 + n // 3, dst_port=53))
        world.send(time + 21 * MS, "b", "a", world.packet("b", "a", src_port=53, dst_port=20000 + n // 3))
    return world


@pytest.mark.parametrize("early_by_s", [13, 18, -18, 50, -50])
@pytest.mark.parametrize("gap_ms", [10, 50, 300, 1500])
def test_such_a_lie_is_taken_for_no_rewriting_and_no_stopped_capture(tmp_path, early_by_s, gap_ms):
    rows = analyze(with_short_flows(early_by_s, gap_ms), tmp_path)
    assert reasons_in(rows) == {"clock_uncertain"}
    assert not any(row["lost"] for row in rows)


@pytest.mark.parametrize("early_by_s", [20, -20])
def test_one_such_clock_at_a_site_is_named_with_its_offset(tmp_path, early_by_s):
    world = sending_one_way("a-h1", early_by_s * S, seconds=30)
    rows = analyze(world, tmp_path)
    assert reasons_in(rows) == {"clock_uncertain"} and not any(row["lost"] for row in rows)
    ahead, behind = ("b-h1", "a-h1") if early_by_s > 0 else ("a-h1", "b-h1")
    assert (
        f"clock of {ahead} is about 20 s ahead of that of {behind}" in sojourn("analyze", *world.write(tmp_path)).stderr
    )


def test_two_truths_a_replay_takes_stamps_at_their_word_until_15_s_before_the_captures_meet(start_cluster):
    """A collector makes a second final by the reports up to 15 s after it. Here those end before b's first stamp."""
    wrong, staggered = with_short_flows(0, 50), with_short_flows(0, 50, seconds=110)
    tap = wrong.taps["b-h1"]
    tap.frames = [(time + 50 * S, frame) for time, frame in tap.frames]
    tap = staggered.taps["b-h1"]
    tap.frames = [(time, frame) for time, frame in tap.frames if time >= T0 + 50 * S]

    def before_they_meet(world):
        return {name: [one for one in tap.records() if one[0] < T0 + 50 * S] for name, tap in world.taps.items()}

    assert before_they_meet(wrong) == before_they_meet(staggered)
    cluster = start_cluster(wrong.network(), 1)
    replay(cluster, wrong)
    early, later = final_rows(cluster, T0, T0 + 10 * S), final_rows(cluster, T0 + 37 * S, T0 + 109 * S)
    assert (reasons_in(early), reasons_in(later)) == ({"not_capturing"}, {"inconclusive"})
    assert not any(row["lost"] for row in early + later)


def test_a_long_outage_stays_loss_though_a_third_site_contradicts_one_end(tmp_path):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    world.taps["a-h1"].stamp = lambda time: time + 5 * S
    for time in range(T0, T0 + 40 * S, 50 * MS):
        world.send(time, "a", "b")
        world.send(time, "b", "c", reach=1 if time >= T0 + 5 * S else 2)
    world.chatter(T0 - 10 * S, T0 + 50 * S)
    assert lost_between(analyze(world, tmp_path), "b", "c") == 700


@pytest.mark.parametrize("lie_ms, seed", [(60, 12), (60, 15), (700, 1), (700, 2), (5000, 1), (5000, 2)])
def test_no_row_is_wrong_among_many_thin_lanes(tmp_path, lie_ms, seed):
    text = (ROOT / "scenarios/cases/clock-contradicted.toml").read_text()
    assert "offset_ms = 700" in text
    scenario = tmp_path / "many.toml"
    scenario.write_text(text.replace("offset_ms = 700", f"offset_ms = {lie_ms}") + "\n[sites]\ncount = 16\n")
    options = ["--seed", seed, "--seeds", 1, "--one-in", 16, "--strict-seconds"]
    table = sojourn("scenarios", scenario, *options, check=False).stdout
    assert "1 runs: 0 with a wrong row" in table, table


@pytest.mark.parametrize("lie_ms, seed", [(700, 3), (2000, 4), (5000, 3), (12000, 1)])
def test_no_row_is_wrong_or_short_where_each_of_a_sites_clocks_is_wrong(tmp_path, lie_ms, seed):
    scenario = tmp_path / "site.toml"
    scenario.write_text(
        "least_decided_share = 0\n[sites]\ncount = 16\n[traffic]\nloss_share = 0.01\n"
        f'[[clock]]\nprobe = "ops-*"\noffset_ms = {lie_ms}\n'
    )
    sojourn("scenarios", scenario, "--seed", seed, "--seeds", 1, "--one-in", 16, "--strict-seconds")


def test_two_truths_a_lone_probe_that_is_seconds_early_on_one_way_traffic_reads_as_late_packets(tmp_path):
    early, slow = World({"a": "h1", "b": "h1"}), World({"a": "h1", "b": "h1"})
    for n in range(300):
        early.send(T0 + 5 * S + n * 10 * MS, "a", "b")
        slow.send(T0 + n * 10 * MS, "a", "b", wan=5 * S + 20 * MS)
    tap = early.taps["a-h1"]
    tap.frames = [(time - 5 * S, frame) for time, frame in tap.frames]
    for world in early, slow:
        world.chatter(T0 - 3 * S, T0 + 12 * S)
    assert captures(early) == captures(slow)
    assert sum(row["lost"] for row in analyze(early, tmp_path) if (row["segment"], row["flow"]) == ("wan", None)) == 300


def test_two_truths_captures_that_a_wrong_clock_parts_wholly_read_as_made_at_different_times(tmp_path):
    wrong, twice = World({"a": "h1", "b": "h1"}), World({"a": "h1", "b": "h1"})
    wrong.taps["b-h1"].stamp = lambda time: time + 37 * S
    twice.taps["a-h1"].blind = lambda time: time > T0 + 20 * S
    twice.taps["b-h1"].blind = lambda time: time < T0 + 20 * S
    for world, starts in (wrong, [T0]), (twice, [T0, T0 + 37 * S]):
        packets = [world.packet("a", "b") for _ in range(300)]
        for start in starts:
            for n, packet in enumerate(packets):
                world.send(start + n * 10 * MS, "a", "b", packet)
    assert captures(wrong) == captures(twice)
    rows = analyze(wrong, tmp_path)
    assert {cause["reason"] for row in rows for cause in row["unknown_because"]} == {"not_capturing"}
    assert not any(row["lost"] for row in rows)


@pytest.mark.parametrize("lie", [60 * MS, 600 * MS])
def test_two_truths_a_small_lie_between_two_sites_is_held_against_both_on_their_other_lanes(tmp_path, lie):
    def world_with(liar, late_by, start, to_c):
        world = World({"a": "h1", "b": "h1", "c": "h1"})
        for time in range(start, start + 3 * S, 10 * MS):
            world.send(time, "a", "b")
            world.send(time, "a", "c", wan=to_c)
        tap = world.taps[liar]
        tap.frames = [(time + late_by, frame) for time, frame in tap.frames]
        world.chatter(T0 - 3 * S, T0 + 8 * S)
        return world

    a_is_late = world_with("a-h1", lie, T0 - lie, lie + 20 * MS)
    assert captures(a_is_late) == captures(world_with("b-h1", -lie, T0, 20 * MS))
    found = delays([row for row in analyze(a_is_late, tmp_path) if row["dst_site"] == "c"], "wan")
    assert len(found) == 3
    assert all(is_true(delay) and is_true(delay, WAN_US + lie // US) for delay in found)


def test_two_truths_a_dispute_ends_once_the_path_that_showed_it_has_been_idle_for_a_minute(tmp_path):
    lie = 60 * MS

    def world_with(liar, late_by, start, to_c):
        world = World({"a": "h1", "b": "h1", "c": "h1"})
        for time in range(start, start + 80 * S, 50 * MS):
            if time < start + 3 * S:
                world.send(time, "a", "b")
            world.send(time, "a", "c", wan=to_c)
        tap = world.taps[liar]
        tap.frames = [(time + late_by, frame) for time, frame in tap.frames]
        world.chatter(T0 - 3 * S, T0 + 85 * S)
        return world

    a_is_good = world_with("b-h1", -lie, T0, 20 * MS)
    assert captures(a_is_good) == captures(world_with("a-h1", lie, T0 - lie, lie + 20 * MS))
    found = delays([row for row in analyze(a_is_good, tmp_path) if row["dst_site"] == "c"], "wan")
    assert len(found) == 80 and all(is_true(delay) for delay in found)
    assert all(delay["degraded"] for delay in found[:3]) and not any(delay["degraded"] for delay in found[65:])


@pytest.mark.parametrize("seed", range(int(os.environ.get("WRONG_SOURCE_SEEDS", 12))))
def test_in_a_random_network_a_contradicted_site_is_believed_nowhere_and_only_suspects_are_degraded(tmp_path, seed):
    dice = random.Random(seed)
    sites = "abcde"[: dice.randint(3, 5)]
    world = World({site: dice.choice(["h1", "e1 h1"]) for site in sites}, seed=seed)
    lie = dice.choice([-1, 1]) * dice.choice([12, 40, 90, 180]) * MS
    wans = {pair: dice.randint(5, 120) * MS + MS // 2 for pair in permutations(sites, 2) if dice.random() < 0.6}
    wans[("a", "b") if lie > 0 else ("b", "a")] = 5 * MS
    for tap in world.taps.values():
        if tap.site == "a":
            tap.stamp = lambda time: time + lie
    for time, (pair, wan) in product(range(T0, T0 + 6 * S, 50 * MS), wans.items()):
        world.send(time, *pair, wan=wan)
    world.chatter(T0 - 3 * S, T0 + 9 * S)
    accusers = {pair[lie > 0] for pair, wan in wans.items() if pair[lie < 0] == "a" and wan < abs(lie)}
    suspects = {"a"} | (accusers if len(accusers) == 1 else set())
    rows = analyze(world, tmp_path)
    for (src, dst), wan in wans.items():
        found = delays([row for row in rows if row["dst_site"] == dst], "wan", src)
        assert len(found) >= 6 and all(is_true(delay, wan // US) for delay in found), (src, dst)
        assert {src, dst} & suspects or not any(delay["degraded"] for delay in found), (src, dst)
