"""Sampling can pass over the whole of a flow. No row or report then speaks for it."""

from dataclasses import replace

import pytest
from harness import wait_for
from players import analyze, replay
from taps import MS, S, T0, US
from translated import Translated

FIRST = T0 // S


@pytest.mark.parametrize("are_alike", [True, False])
def test_a_path_whose_packets_mostly_had_no_draw_of_their_own_says_so(tmp_path, are_alike):
    world = Translated(16)
    world.background(6)
    for n in range(6000):
        parts = [b"the same in each" * 6, b"%5d" % n]
        packet = world.packet("a", "b", src_port=7, payload=b"".join(parts if are_alike else parts[::-1]))
        world.send(T0 + n * MS, "a", "b", packet)
    rows = [row for row in analyze(world, tmp_path) if (row["src_site"], row["segment"]) == ("a", "wan")]
    reasons = [row["unknown_because"] for row in rows if not row["flow"] and FIRST <= row["time"] < FIRST + 6]
    assert reasons == [[{"reason": "inconclusive", "probe": "a-h1"}] * are_alike] * 6


@pytest.mark.parametrize("is_flooded", [True, False])
def test_a_watch_that_was_thinned_to_no_sample_is_not_reported_as_met(start_cluster, is_flooded):
    """A scan is watched too, so all watches of the direction are thinned. The quiet ones lose all beside it."""
    world, ports = Translated("auto", keys=dict.fromkeys("ab", "link_mbps = 10")), range(7001, 7005)
    world.background(20, 50)
    for n in range(60_000 * is_flooded):
        world.send(T0 + 9 * S + n * 20 * US, "a", "b", world.packet("a", "b", src_port=1024 + n, dst_port=7000))
    for n in range(40):
        for port in ports:
            packet = world.packet("a", "b", src_port=40000, dst_port=port)
            world.send(T0 + n * S // 2 + 100 * MS, "a", "b", packet, reach=1 if is_flooded and n in (18, 19) else 2)
    world.extra_settings = '[[watch]]\nname = "flood"\ndst_port = 7000\n' + "".join(
        f'[[watch]]\nname = "w{port}"\ndst_port = {port}\n[[sla]]\nwatch = "w{port}"\nmax_loss_percent = 0.1\n'
        for port in ports
    )
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    lines = wait_for(lambda: final_lines(cluster))
    assert len(lines) == len(ports) and {line["outcome"] == "met" for line in lines} == {not is_flooded}


@pytest.mark.parametrize("is_one_message", [True, False])
def test_one_message_to_many_hosts_widens_the_range_of_their_watch(start_cluster, is_one_message):
    """Its 500 samples are then only 50 draws, too few to show that under 1% is lost."""
    world = Translated(4)
    world.extra_settings = '[[watch]]\nname = "all"\ndst_port = 9000\none_in = 4\n'
    world.extra_settings += '[[sla]]\nwatch = "all"\nmax_loss_percent = 1\n'
    for n in range(2000):
        payload = b"message %d" % (n // 10 if is_one_message else n)
        packet = world.packet("a", "b", v6=True, src_port=5000, payload=payload)
        world.send(T0 + S + n // 10 * 10 * MS + n % 10 * US, "a", "b", replace(packet, dst=f"fd00:2::{1 + n % 10}"))
    world.chatter(T0 - S, T0 + 24 * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    (line,) = wait_for(lambda: final_lines(cluster))
    assert line["lost"] == 0 and line["loss_outcome"] == ("inconclusive" if is_one_message else "met")


def final_lines(cluster):
    lines = [line for line in cluster.get("report", start=FIRST + 1, end=FIRST + 19)["lines"] if line["watch"]]
    return lines if all(line["state"] == "final" for line in lines) else None
