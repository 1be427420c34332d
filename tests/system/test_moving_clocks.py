"""A bound allows for the largest movement that a clock can have made, and not the likeliest (docs/clocks.md)."""

from pathlib import Path

import pytest
import test_ways as ways
from harness import sojourn
from random_sources import Net
from test_hub_order import shift_ttl


@pytest.mark.parametrize("loss_wait_ms", [2000, 200])
def test_a_live_row_does_not_trust_a_source_that_a_third_site_has_just_contradicted(loss_wait_ms):
    more = f"[matching]\nloss_wait_ms = {loss_wait_ms}\n"
    net = Net({"a": [], "b": [], "c": []}, "a-red b-red c-red", more=more, seconds=8)
    net.ms["a-red", "c-red"] = net.ms["c-red", "a-red"] = 60
    net.error["a-red"] = lambda time: 0.04
    net.both_ways("a-red c-red", start=3)
    net.both_ways("a-red b-red", start=3)
    try:
        timed = [row for row in net.live() if row["delay_us"] and not row["flow"]]
    finally:
        net.close()
    rows = [row for row in timed if (row["dst_site"], row["segment"]) == ("c", "wan")]
    assert rows and not net.wrong(rows, 0.1)


def test_a_lane_with_two_samples_in_14_s_starts_a_dispute():
    """Each arrives 30 ms before it left, by the two sources."""
    net = Net({"a": [], "b": [], "c": []}, "a-red b-red c-red", seconds=20)
    net.ms["a-red", "c-red"] = net.ms["c-red", "a-red"] = 60
    net.error["a-red"] = lambda time: 0.04
    net.flow("a-red b-red", 0.12)
    net.both_ways("a-red c-red")
    try:
        rows = [row for row in net.analyze() if row["delay_us"] and not row["flow"] and row["dst_site"] == "c"]
    finally:
        net.close()
    late = [row for row in rows if row["time"] - net.t0 >= 17]
    assert late and not net.wrong(late)


def test_a_hub_that_only_passing_packets_contradict_is_not_believed_on_its_own_paths():
    way = "north-red hub-red hub-blue ops-blue"
    net = Net({"north": ["hub"], "hub": [], "ops": [], "east": []}, way + " east-blue", seconds=20)
    net.error.update(dict.fromkeys(["hub-red", "hub-blue"], lambda time: -1.5))
    net.flow(way)
    net.flow("hub-blue east-blue")
    try:
        rows = [row for row in net.analyze() if row["delay_us"] and not row["flow"] and row["dst_site"] == "east"]
    finally:
        net.close()
    assert len(rows) > 20 and not net.wrong(rows, 1.6)


def test_a_step_just_as_thin_traffic_ends_leaves_each_packet_within_its_stated_time():
    mix = Path(__file__).with_name("mended_mixes") / "stepped" / "fresh-missing-and-extra-rows-664000642.toml"
    table = sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0, check=False).stdout
    assert "1 runs: 0 with a wrong row" in table, table
    assert table.count("copies left as repeats") <= 2 and "hidden" not in table and "undecided" not in table, table


def degraded_where_a_hub_raises_the_ttl(taps):
    graph = ways.graph_of(taps, b="h")
    shift_ttl(graph, "h-red2 b-red", 5)
    graph.flow("a", graph.host("b"), 50, lambda _: ["a-red h-red1 h-red2 b-red".split()], first_ttl=55)
    rows, warnings = graph.analyze()
    timed = [row for row in rows if row["delay_us"]]
    assert len(timed) > 50
    return {row["segment"] for row in timed if row["delay_us"]["degraded"]}, warnings


def test_a_raised_ttl_that_looks_like_a_wrong_clock_is_named_beside_it_until_the_circuits_are():
    segments, warnings = degraded_where_a_hub_raises_the_ttl("a-red h-red1 h-red2 b-red")
    assert segments <= {"leg", "transit"} and "raises the TTL, which naming their circuits rules out" in warnings
    assert degraded_where_a_hub_raises_the_ttl("a-red:1 h-red1:1 h-red2:2 b-red:2") == (set(), "")
