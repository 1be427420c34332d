"""Open bugs that take a running cluster. journal/bugs/index.md explains the numbers."""

import os
import subprocess
import time

import pytest
from harness import ROOT, SOJOURN
from players import final_rows, replay, stream_all
from taps import MS, S, T0, World
from test_odd_captures import totals


def soon():
    return (time.time_ns() // S + 2) * S


def test_k81_a_tap_with_no_first_frame_holds_no_row_for_10_s(start_cluster):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network(), 1)
    start = soon()
    for n in range(2000):
        world.send(start + n * 10 * MS, "a", "b", reach=1)
    world.taps["b-h1"].hear(start + 20 * S, world.taps["a-h1"].frames[0][1:])
    stream_all(cluster, world)
    time.sleep(14)
    assert cluster.rows(start=start // S, end=start // S + 1, state="final")


def test_probes_15_long_packets_on_one_lane_hide_no_loss_on_another(start_cluster):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    for tap in world.taps.values():
        tap.format.snap = 124
    for n in range(1000):
        short = world.packet("a", "b", payload=b"%8d" % n)
        world.send(T0 + n * 10 * MS, "a", "b", short, reach=2 - (n % 50 == 25))
        world.send(T0 + n * 10 * MS, "a", "c", world.packet("a", "c", True, payload=b"%900d" % n))
    world.chatter(T0 - S, T0 + 14 * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    rows = [row for row in final_rows(cluster, T0, T0 + 10 * S) if row["dst_site"] == "b"]
    assert totals(rows)["lost"] == 20


@pytest.mark.skipif("REHEARSE" not in os.environ, reason="set REHEARSE=1: each takes 32 idle cores for minutes")
@pytest.mark.parametrize("case", ["kill", "blackout", "overload", "ten-sites", "second-fault", "no-etcd"])
def test_k75_to_k82_faults_at_the_reference_load_keep_to_10_s_and_1_gib(case, tmp_path):
    command = [ROOT / "bench" / "machines" / "rehearse", tmp_path / "out", case]
    assert subprocess.run(command, env={**os.environ, "SOJOURN": SOJOURN}).returncode == 0


@pytest.mark.skipif("REHEARSE" not in os.environ, reason="set REHEARSE=1: it takes 32 idle cores for minutes")
def test_live_again_ten_sites_are_within_5_s(tmp_path):
    command = [ROOT / "bench" / "machines" / "rehearse", tmp_path / "out", "ten-sites"]
    said = subprocess.run(command, env={**os.environ, "SOJOURN": SOJOURN}, capture_output=True, text=True).stdout
    assert float(said.split("live again in ")[1].split()[0]) <= 5


@pytest.mark.skipif("REHEARSE" not in os.environ, reason="set REHEARSE=1: it takes 5 cores for 2 minutes")
def test_held_reviews_a_hubs_return_delays_no_wan_between_other_sites(tmp_path):
    machines = ROOT / "bench" / "machines"
    command = [machines / "rehearse", tmp_path / "out", "hub-returns", f"--scenario {machines / 'mixed.toml'} --seed 1"]
    settings = {"SOJOURN": SOJOURN, "ZONES": "true", "COLLECTORS": "6", "CORES": "0"}
    assert "no violation" in subprocess.run(command, env=os.environ | settings, capture_output=True, text=True).stdout
