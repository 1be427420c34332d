"""Open bugs in which time is closed too soon."""

import shutil
import signal
import time

from players import Stream, final_rows, replay, stream_all
from taps import MS, S, T0, World
from test_captures import totals
from test_cluster import soon


def send_steadily(world, start, seconds):
    for n in range(100 * seconds):
        world.send(start + n * 10 * MS, "a", "b")
    world.chatter(start - S, start + seconds * S)


def test_k13_a_second_capture_counts_after_its_minute_was_read(start_cluster):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network(), 1)
    minute = T0 // (60 * S) * 60 * S
    for start in (minute + 2 * S, minute + 40 * S):
        for tap in world.taps.values():
            tap.frames.clear()
        send_steadily(world, start, 4)
        replay(cluster, world)
        time.sleep(5)
        cluster.rows(start=minute // S, end=minute // S + 60, step=60)
    assert sum(row["delivered"] for row in cluster.rows(start=start // S, end=start // S + 2)) == 200


def restart_out_of_reach(cluster, world, names, seconds):
    """Freezes the collector meanwhile. The new runs get the frames from now on."""
    cluster.signal("c1", signal.SIGSTOP)
    streams = [Stream(cluster, world.taps[name], list(world.taps[name].records()), time.time_ns()) for name in names]
    time.sleep(seconds)
    for stream in streams:
        stream.process.terminate()
        stream.process.wait(60)
    cluster.signal("c1", signal.SIGCONT)


def test_history_7_streams_that_all_end_and_restart_out_of_reach_keep_their_spools(start_cluster):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network(), 1)
    start = soon()
    send_steadily(world, start, 3)
    for stream in stream_all(cluster, world).values():
        stream.finish()
    send_steadily(world, start + 4 * S, 36)
    restart_out_of_reach(cluster, world, world.taps, 12)
    time.sleep(5)
    for tap in world.taps.values():
        Stream(cluster, tap, list(tap.records()), time.time_ns())
    time.sleep(12)
    assert sum(row["delivered"] for row in cluster.rows(start=start // S + 5, end=start // S + 8)) == 300


def test_k11_a_new_folder_leaves_the_old_ones_backlog(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network(), 1)
    start = soon()
    send_steadily(world, start, 50)
    streams = stream_all(cluster, world)
    time.sleep(4)
    streams["b-h1"].process.terminate()
    streams["b-h1"].process.wait(60)
    spooled = time.time_ns() // S * S + 3 * S
    restart_out_of_reach(cluster, world, ["b-h1"], 10)
    command = cluster.process("b-h1")["command"]
    folder = command[command.index("--data-dir") + 1]
    shutil.move(folder, tmp_path / "old")
    time.sleep(6)
    tap = world.taps["b-h1"]
    on_new_folder = Stream(cluster, tap, list(tap.records()), time.time_ns())
    time.sleep(8)
    on_new_folder.process.terminate()
    on_new_folder.process.wait(60)
    shutil.rmtree(folder)
    shutil.move(tmp_path / "old", folder)
    Stream(cluster, tap, list(tap.records()), time.time_ns())
    assert totals(final_rows(cluster, spooled, spooled + 3 * S))["unknown"] == 0
