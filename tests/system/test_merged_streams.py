"""A NIC that merges small segments and writes a true checksum, so that the frame itself holds no sign."""

from dataclasses import replace

import pytest
from frames import plain
from players import analyze
from taps import MS, S, T0, World
from test_odd_captures import totals
from test_odd_taps import reasons


def stream(pairs, gap, merges, loses=lambda n: False, v6=False, shift=0):
    """Pairs of 200-byte segments at 1 in 16. The WAN `loses` the second of some, and the far NIC `merges` others."""
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    for n in range(pairs):
        pair = [
            world.packet("a", "b", v6, proto=6, src_port=7000, seq=seq, payload=b"%-200d" % seq)
            for seq in (400 * n, 400 * n + 200)
        ]
        arrivals = [replace(pair[0], payload=pair[0].payload + pair[1].payload)] if merges(n) else pair
        arrivals = [replace(one, seq=one.seq + shift) for one in arrivals]
        world.taps["a-h1"].hear(T0 + n * gap, [plain(one)[0] for one in pair])
        world.taps["b-h1"].hear(T0 + n * gap + 20 * MS, [plain(one)[0] for one in arrivals[: 1 if loses(n) else 2]])
    world.chatter(T0 - S, T0 + pairs * gap + 4 * S)
    return world


@pytest.mark.parametrize("v6, snap", [(False, 0), (True, 160)])
def test_small_segments_that_a_nic_merges_with_a_true_checksum_are_not_lost(tmp_path, v6, snap):
    world = stream(60_000, MS, lambda n: n % 400 == 1, v6=v6)
    if snap:
        world.taps["b-h1"].format.snap = snap
    rows = analyze(world, tmp_path)
    assert totals(rows)["lost"] == 0 and reasons(rows) == {("offload", "b-h1")}


def test_nor_are_they_behind_a_firewall_that_shifts_sequence_numbers(tmp_path):
    rows = analyze(stream(60_000, MS, lambda n: n % 400 == 1, shift=123_456), tmp_path)
    assert totals(rows)["lost"] == 0 and reasons(rows) == {("offload", "b-h1")}


@pytest.mark.parametrize("shift", [0, 123_456])
def test_nor_are_they_on_a_quiet_lane(tmp_path, shift):
    found = totals(analyze(stream(4000, 100 * MS, lambda n: n % 50 == 25, shift=shift), tmp_path))
    assert found["lost"] == 0 and found["unknown"] > 0


@pytest.mark.parametrize("shift, one_in", [(0, 200), (123_456, 200), (123_456, 1000)])
def test_as_many_segments_that_never_arrive_are_lost(tmp_path, shift, one_in):
    found = totals(analyze(stream(30_000, MS, lambda n: False, lambda n: n % one_in == 1, shift=shift), tmp_path))
    assert found["lost"] > 0 and found["unknown"] == 0


def test_merging_shows_beside_real_loss(tmp_path):
    """No merged sample may be lost, so the rows can hold no more than they do without the merging."""
    lost = []
    for name, merges in ("plain", lambda n: False), ("merged", lambda n: n % 100 == 50):
        (tmp_path / name).mkdir()
        rows = analyze(stream(20_000, MS, merges, lambda n: n % 500 == 1), tmp_path / name)
        lost.append({row["time"]: totals([row])["lost"] for row in rows if totals([row])["lost"] > 0})
    assert lost[0] and all(count <= lost[0].get(time, 0) for time, count in lost[1].items())
