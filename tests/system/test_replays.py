"""Captures whose time is not the present: nothing is dropped unsaid."""

import subprocess
import time

import pytest
from harness import wait_for
from players import final_rows, replay, stream_all
from taps import MS, S, T0, World
from verdicts import judge

SECONDS = 4


def record(world, start):
    """Replaces the taps' frames with new traffic, of which one packet in 25 from a to b is lost."""
    for tap in world.taps.values():
        tap.frames.clear()
    for number in range(SECONDS * 100):
        world.send(start + number * 10 * MS, "a", "b", reach=2 if number % 25 else 1)
        world.send(start + number * 10 * MS, "b", "a")
    world.chatter(start - S, start + (SECONDS + 3) * S)


def assert_exact(world, rows):
    verdict = judge(world, rows)
    assert verdict.wrong[:3] == []
    assert (verdict.totals["lost"], verdict.totals["unknown"]) == (verdict.totals["truly_lost"], 0)


@pytest.mark.parametrize("later_s, pause_s", [(20, 12), (86_400, 0), (-7200, 0)])
def test_a_second_capture_is_measured_too(later_s, pause_s, start_cluster):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network())
    rows = []
    for start, pause in ((T0, 0), (T0 + later_s * S, pause_s)):
        time.sleep(pause)
        record(world, start)
        replay(cluster, world)
        rows += final_rows(cluster, start, start + SECONDS * S)
    assert_exact(world, rows)


def test_a_capture_of_time_that_is_closed_fails(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network(), 1)
    minute = T0 // (60 * S) * 60
    record(world, (minute + 2) * S)
    replay(cluster, world)

    def is_closed():
        rows = cluster.rows(start=minute, end=minute + 60, step=60)
        return rows and all(row["state"] == "final" for row in rows)

    wait_for(is_closed)
    record(world, (minute + 40) * S)
    world.write(tmp_path)
    assert cluster.run("a-h1", "--read", tmp_path / "a-h1.pcap").wait(60) == 1


def test_old_stamps_piped_in_long_after_the_probes_started(start_cluster):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network())
    record(world, T0)
    probes = [cluster.run(name, "--read", "-", stdin=subprocess.PIPE) for name in world.taps]
    time.sleep(7)
    for probe, tap in zip(probes, world.taps.values()):
        probe.communicate(tap.pcap(), timeout=60)
    assert_exact(world, final_rows(cluster, T0, T0 + SECONDS * S))


@pytest.mark.parametrize("taps", [{"a": "e1 h1", "b": "h1"}, {"a": "h1 h2", "b": "h1 h2"}], ids=["lone", "partners"])
def test_writers_that_begin_late_and_in_turn_with_frames_from_since_the_probes_started(taps, start_cluster):
    world = World(taps)
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 2) * S
    record(world, start)
    probes = [cluster.run(name, "--read", "-", stdin=subprocess.PIPE) for name in world.taps]
    for probe, tap in zip(probes, world.taps.values()):
        probe.stdin.write(tap.format.header())
        probe.stdin.flush()
    time.sleep(13)
    for probe, tap in zip(probes, world.taps.values()):
        probe.communicate(tap.pcap()[len(tap.format.header()) :], timeout=60)
        time.sleep(1)
    assert_exact(world, final_rows(cluster, start, start + SECONDS * S))


@pytest.mark.parametrize("late_taps", ["h1", "h1 h2"], ids=["lone", "partners"])
def test_one_sites_writers_begin_long_after_the_others(late_taps, start_cluster):
    world = World({"a": "h1", "b": late_taps})
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 2) * S
    record(world, start)
    late = [(tap, cluster.run(tap.name, "--read", "-", stdin=subprocess.PIPE)) for tap in world.stages("b")[0]]
    for tap, probe in late:
        probe.stdin.write(tap.format.header())
        probe.stdin.flush()
    cluster.run("a-h1", "--read", "-", stdin=subprocess.PIPE).communicate(world.taps["a-h1"].pcap(), timeout=60)
    time.sleep(max(start / S + 11 - time.time(), 0))
    for tap, probe in late:
        probe.communicate(tap.pcap()[len(tap.format.header()) :], timeout=60)
    assert_exact(world, final_rows(cluster, start, start + SECONDS * S))


def test_a_stream_that_never_has_a_frame_holds_up_no_row(start_cluster):
    world = World({"a": "h1", "b": "h1 h2"})
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 2) * S
    record(world, start)
    standby = world.taps.pop("b-h2")
    with cluster.run(standby.name, "--read", "-", stdin=subprocess.PIPE) as idle:
        idle.stdin.write(standby.format.header())
        idle.stdin.flush()
        streams = stream_all(cluster, world)
        rows = final_rows(cluster, start, start + SECONDS * S)
        for stream in streams.values():
            stream.finish()
    assert {"reason": "not_capturing", "probe": "b-h2"} in [why for row in rows for why in row["unknown_because"]]
    assert sum(row["delivered"] for row in rows) > 0 == sum(row["lost"] for row in rows)


def test_old_stamps_piped_in_with_a_long_pause(start_cluster):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network())
    record(world, T0)
    feeds = [(cluster.run(name, "--read", "-", stdin=subprocess.PIPE), tap.pcap()) for name, tap in world.taps.items()]
    for probe, capture in feeds:
        probe.stdin.write(capture[: len(capture) // 2])
        probe.stdin.flush()
    time.sleep(9)
    for probe, capture in feeds:
        probe.communicate(capture[len(capture) // 2 :], timeout=60)
    assert_exact(world, final_rows(cluster, T0, T0 + SECONDS * S))


def test_a_capture_from_tomorrow_is_refused_with_the_cause(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network(), 1)
    record(world, time.time_ns() + 86_400 * S)
    world.write(tmp_path)
    probe = cluster.run("a-h1", "--read", tmp_path / "a-h1.pcap", stderr=subprocess.PIPE, text=True)
    assert "in the future" in probe.communicate(timeout=60)[1]
    assert (probe.returncode, cluster.rows()) == (1, [])
