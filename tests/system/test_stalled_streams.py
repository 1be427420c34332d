"""Probes whose streams stall while a cluster runs."""

import time

from frames import ARP
from players import final_rows, stream_all
from taps import MS, S, World
from test_odd_captures import totals


def test_an_idle_standbys_first_stall_makes_no_loss(start_cluster):
    world = World({"a": "h1", "b": "h1 h2"})
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 2) * S
    for n in range(8):
        world.send(start + n * 3500 * MS, "a", "b")
    world.taps["b-h2"].frames = [(time, ARP) for time in range(start - S, start + 28 * S, 50 * MS)]
    streams = stream_all(cluster, world)
    time.sleep((start + 17 * S - time.time_ns()) / S)
    streams["b-h1"].stalled = True
    time.sleep(4.5)
    streams["b-h1"].stalled = False
    for stream in streams.values():
        stream.finish()
    found = totals(final_rows(cluster, start, start + 24 * S))
    assert found["sent"] > 0 and found["lost"] == 0
