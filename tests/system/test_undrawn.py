"""Packets that all hash alike get one draw between them. The path's row counts them, and its range allows for them."""

import json
import re
from dataclasses import replace

import pytest
from harness import sojourn, wait_for
from players import analyze, replay
from taps import MS, S, T0
from translated import Translated


def path_sum(rows, count):
    return sum(
        row.get(count, 0) for row in rows if (row["src_site"], row["segment"], row["flow"]) == ("a", "wan", None)
    )


def beginning_alike(world, n):
    return world.packet("a", "b", src_port=7, payload=bytes(90) + b"%5d" % n)


def identical(world, n):
    return world.packet("a", "b", v6=True, src_port=7, payload=b"the same")


def with_a_fifth_alike(one_in, packet_of, lost_one_in=2):
    """3,000 such packets in 6 s."""
    world = Translated(one_in, keys=dict.fromkeys("ab", "link_mbps = 10") if one_in == "auto" else None)
    world.background(6, 2000)
    for n in range(3000):
        world.send(T0 + n * 2 * MS, "a", "b", packet_of(world, n), reach=2 - (n % lost_one_in == 1))
    return world


@pytest.mark.parametrize("one_in, packet_of", [(16, beginning_alike), (16, identical), ("auto", identical)])
def test_a_path_counts_the_packets_that_had_no_draw_and_its_range_holds_their_loss(tmp_path, one_in, packet_of):
    """They are counted from about half a second after they begin. A tenth of the path's packets are lost."""
    world = with_a_fifth_alike(one_in, packet_of)
    assert 3000 - 300 <= path_sum(analyze(world, tmp_path), "undrawn") <= 3000
    table = sojourn("analyze", *world.write(tmp_path), "--rows", "path").stdout
    ranges = re.findall(r"identical packets not sampled.*loss may be ([\d.]+) to ([\d.]+)%", table)
    assert len(ranges) >= 6 and all(float(low) <= 10 <= float(high) for low, high in ranges)


def test_bursts_and_retries_of_alike_packets_have_a_fair_draw(tmp_path):
    world = Translated(16)
    world.background(6, 500)
    for n in range(200):
        burst, retried = world.packet("a", "b", v6=True, src_port=7), world.packet("a", "b", v6=True, src_port=8)
        for copy in range(40):
            world.send(T0 + n * 10 * MS + copy * MS, "a", "b", burst)
        for copy in range(4):
            world.send(T0 + n * 10 * MS + copy * S, "a", "b", retried)
    assert path_sum(analyze(world, tmp_path), "undrawn") == 0


@pytest.mark.parametrize("lost_one_in, most", [(1, 0), (10, 300)])
def test_a_watch_leaves_in_doubt_only_those_that_it_did_not_see_arrive(tmp_path, lost_one_in, most):
    world = with_a_fifth_alike(16, beginning_alike, lost_one_in)
    world.extra_settings = '[[watch]]\nname = "stream"\nsrc_port = 7\none_in = 1\n'
    assert 0.8 * most <= path_sum(analyze(world, tmp_path), "undrawn") <= most


def test_one_message_that_many_hosts_repeat_is_counted_too(tmp_path):
    world = Translated(16)
    world.background(10, 500)
    for n in range(2000):
        world.send(T0 + n * 5 * MS, "a", "b", replace(identical(world, n), src=f"fd00:1::{1 + n % 200:x}"))
    assert 2000 - 120 <= path_sum(analyze(world, tmp_path), "undrawn") <= 2000


@pytest.mark.parametrize("packet_of", [identical, lambda world, n: world.packet("a", "b")], ids=["alike", "distinct"])
def test_a_report_says_met_only_if_the_undrawn_packets_could_not_miss_the_limit(start_cluster, packet_of):
    world = with_a_fifth_alike(16, packet_of, lost_one_in=1)
    world.extra_settings = "[[sla]]\nmax_loss_percent = 5\n"
    world.chatter(T0 - S, T0 + 24 * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)

    def final_lines():
        lines = cluster.get("report", start=T0 // S + 1, end=T0 // S + 6)["lines"]
        return all(line["state"] == "final" for line in lines) and [line for line in lines if line["src_site"] == "a"]

    lines = wait_for(final_lines)
    assert {line["outcome"] == "met" for line in lines} == {packet_of is not identical}, json.dumps(lines)
