"""A clock source that its site's other probes contradict is believed on none of its lanes (docs/clocks.md)."""

import pytest
from harness import ROOT, sojourn
from players import analyze, final_rows, replay, stream_all
from taps import MS, S, T0, World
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


def is_true(delay):
    return delay["error_bound"] is None or abs(delay["min"] - WAN_US) <= delay["error_bound"]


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


def test_a_replay_waits_for_the_review_of_a_path_that_seems_very_slow(start_cluster):
    world = sending_one_way("a-h1", 700 * MS)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    found = delays(final_rows(cluster, T0 - S, T0 + 10 * S), "wan")
    assert len(found) >= 10 and all(map(is_true, found))


def test_a_live_probe_passes_on_that_its_source_is_wrong(start_cluster):
    start = soon()
    world = sending_one_way("a-h1", 20 * MS, start, seconds=8)
    cluster = start_cluster(world.network(), 1)
    for stream in stream_all(cluster, world).values():
        stream.finish()
    found = delays(final_rows(cluster, start + 5 * S, start + 7 * S), "wan")
    assert len(found) == 3 and all(map(is_true, found))


@pytest.mark.parametrize("lie_ms, seed", [(60, 12), (60, 15), (700, 1), (700, 2), (5000, 1), (5000, 2)])
def test_no_row_is_wrong_among_many_thin_lanes(tmp_path, lie_ms, seed):
    text = (ROOT / "scenarios/cases/clock-contradicted.toml").read_text()
    assert "offset_ms = 700" in text
    scenario = tmp_path / "many.toml"
    scenario.write_text(text.replace("offset_ms = 700", f"offset_ms = {lie_ms}") + "\n[sites]\ncount = 16\n")
    options = ["--seed", seed, "--seeds", 1, "--one-in", 16, "--strict-seconds"]
    table = sojourn("scenarios", scenario, *options, check=False).stdout
    assert "1 runs: 0 with a wrong row" in table, table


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
