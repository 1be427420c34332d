"""Captures that come in pieces, in the wrong order, under the wrong names, or with nothing to place them by."""

import gzip
import json
from dataclasses import replace

import pytest
from harness import sojourn
from taps import MS, S, T0, World


def traffic(seconds, declared=True, both_ways=True, wan=20 * MS, shape="h1"):
    """a sends b 20 packets a second, and loses one of them."""
    world = World({"a": shape, "b": shape})
    for tap in world.taps.values():
        tap.clock = tap.clock if declared else ""
    for n in range(20 * seconds):
        world.send(T0 + n * 50 * MS, "a", "b", wan=wan, reach=len(shape.split()) if n % 20 == 7 else 4)
        if both_ways:
            world.send(T0 + n * 50 * MS + 7 * MS, "b", "a", wan=wan)
    world.chatter(T0 - S, T0 + (seconds + 4) * S)
    return world


def analyze(arguments):
    """For each second from a to b: delivered, lost and unknown."""
    run = sojourn("analyze", "--format", "jsonl", *arguments)
    rows = [row for row in map(json.loads, run.stdout.splitlines()) if row["segment"] == "wan" and row["sent"]]
    return {
        row["time"] - T0 // S: (row["delivered"], row["lost"], row["unknown"]) for row in rows if row["src_site"] == "a"
    }


def ring(tap, files):
    records = [record for _, record in tap.records()]
    return [b"".join(records[len(records) * n // files : len(records) * (n + 1) // files]) for n in range(files)]


def with_files(world, folder, probe, bodies):
    arguments = world.write(folder)
    at = arguments.index(f"{probe}={folder / probe}.pcap")
    del arguments[at - 1 : at + 1]
    for n, body in enumerate(bodies):
        (folder / f"part{n}").write_bytes(world.taps[probe].format.header() + body)
        arguments += ["--capture", f"{probe}={folder}/part{n}"]
    return arguments


@pytest.mark.parametrize("declared", [True, False])
@pytest.mark.parametrize("joined", [True, False])
@pytest.mark.parametrize("probe", ["a-h1", "b-h1"])
@pytest.mark.parametrize("order", [(1, 0), (0, 2, 4, 1, 3), (0, 1, 10, 11, 2, 3, 4, 5, 6, 7, 8, 9)])
def test_the_files_of_a_ring_may_come_in_any_order(tmp_path, order, probe, joined, declared):
    world = traffic(100, declared)
    files = ring(world.taps[probe], len(order))
    bodies = [files[n] for n in order]
    rows = analyze(with_files(world, tmp_path, probe, [b"".join(bodies)] if joined else bodies))
    assert rows == {second: (19, 1, 0) for second in range(100)}


@pytest.mark.parametrize(
    "content",
    [b"", b"\x4d\x3c\xb2\xa1\x02\x00", b"\n\r\r\n", gzip.compress(b""), gzip.compress(b"")[:10]],
    ids=["empty", "part-of-a-header", "part-of-a-section", "packed", "being-packed"],
)
def test_the_newest_file_of_a_ring_need_not_have_been_written_yet(tmp_path, content):
    world = traffic(30)
    arguments = with_files(world, tmp_path, "b-h1", [*ring(world.taps["b-h1"], 3), b""])
    (tmp_path / "part3").write_bytes(content)
    assert analyze(arguments) == {second: (19, 1, 0) for second in range(30)}
    assert "part3: it ends before its header" in sojourn("analyze", *arguments).stderr


def test_a_ring_is_refused_if_no_file_is_written_or_one_is_no_capture(tmp_path):
    world = traffic(30)
    arguments = with_files(world, tmp_path, "b-h1", ring(world.taps["b-h1"], 2))
    (tmp_path / "part1").write_bytes(b"these are notes about the ring")
    assert "part1: it is not a pcap" in sojourn("analyze", *arguments, check=False).stderr
    for name in "part0", "part1":
        (tmp_path / name).write_bytes(b"")
    assert "it is empty" in sojourn("analyze", *arguments, check=False).stderr


def test_a_missing_file_is_unknown(tmp_path):
    world = traffic(30)
    world.taps["b-h1"].frames = [seen for seen in world.taps["b-h1"].frames if seen[0] % S < 100 * MS]
    world.taps["a-h1"].frames = [seen for seen in world.taps["a-h1"].frames if seen[0] % S < 80 * MS]
    files = ring(world.taps["b-h1"], 5)
    rows = analyze(with_files(world, tmp_path, "b-h1", files[:2] + files[3:]))
    assert not any(lost for _, lost, _ in rows.values())
    assert rows[15] == (0, 0, 2) and rows[25] == (2, 0, 0)


def test_files_of_two_interfaces_vouch_only_together(tmp_path):
    world = traffic(20)
    records = list(world.taps["b-h1"].records())
    inbound = [(time, record) for time, record in records if record[42:44] == b"\x0a\x01"]
    rest = b"".join(record for _, record in records if record[42:44] != b"\x0a\x01")
    early = b"".join(record for time, record in inbound if time < T0 + 10 * S)
    rows = analyze(with_files(world, tmp_path, "b-h1", [rest, early]))
    assert [rows[second] for second in (2, 15)] == [(19, 1, 0), (0, 0, 20)]


@pytest.mark.parametrize("declared", [True, False])
@pytest.mark.parametrize(
    "shape, one, other, both_ways, wan",
    [
        ("h1", "a-h1", "b-h1", True, 2 * MS),
        ("h1", "a-h1", "b-h1", True, 600 * MS),
        ("h1", "a-h1", "b-h1", True, 1800 * MS),
        ("e1 h1", "a-e1", "a-h1", True, 20 * MS),
        ("h1", "a-h1", "b-h1", False, 20 * MS),
        ("e1 h1", "a-h1", "b-h1", True, 20 * MS),
    ],
)
def test_swapped_captures_are_refused(tmp_path, shape, one, other, both_ways, wan, declared):
    world = traffic(5, declared, both_ways, wan, shape)
    world.taps[one].frames, world.taps[other].frames = world.taps[other].frames, world.taps[one].frames
    run = sojourn("analyze", *world.write(tmp_path), check=False)
    assert run.returncode == 1 and "swapped" in run.stderr


def rewritten(rewrite, offset):
    world = World({"a": "h1", "b": "e1 h1"})
    world.taps["b-h1"].rewrite = rewrite
    for name in ("b-h1", "b-e1"):
        world.taps[name].clock, world.taps[name].stamp = "", lambda time: time + offset
    for n in range(100):
        world.send(T0 + n * 50 * MS + 5 * MS, "a", "b")
    world.chatter(T0 - S, T0 + 9 * S)
    return world


def test_a_capture_behind_a_nat_is_placed_by_its_packets_data(tmp_path):
    world = rewritten(lambda packet: replace(packet, src="10.1.9.9", src_port=packet.src_port + 9), 4 * S)
    run = sojourn("analyze", "--format", "jsonl", *world.write(tmp_path))
    rows = [row for row in map(json.loads, run.stdout.splitlines()) if row["segment"] == "ingress" and row["sent"]]
    assert [(row["time"] - T0 // S, row["delivered"]) for row in rows] == [(second, 20) for second in range(5)]


@pytest.mark.parametrize("offset", [0, 4 * S])
def test_a_capture_that_nothing_places_is_refused_unless_it_ran_with_the_others(tmp_path, offset):
    world = rewritten(lambda packet: replace(packet, payload=packet.payload[::-1] + b"enciphered"), offset)
    run = sojourn("analyze", *world.write(tmp_path), check=False)
    assert run.returncode == (offset != 0)
    assert ("nothing places it in time" if offset else "no shared packet") in run.stderr


def test_disorder_that_shows_only_after_rows_were_printed_is_refused(tmp_path):
    world = traffic(100)
    world.chatter(T0, T0 + 100 * S, gap=MS // 2)
    files = ring(world.taps["b-h1"], 10)
    joined = b"".join(files[:1] + files[2:] + files[1:2])
    run = sojourn("analyze", *with_files(world, tmp_path, "b-h1", [joined]), check=False)
    assert run.returncode == 1 and "out of order" in run.stderr


@pytest.mark.parametrize("repeats", ["heartbeat", "doubled"])
def test_a_capture_whose_packets_all_recur_is_placed_or_refused(tmp_path, repeats):
    world = World({"a": "h1", "b": "h1"})
    world.taps["a-h1"].clock, world.taps["a-h1"].stamp = "", lambda time: time + 4 * S
    beat = world.packet("a", "b") if repeats == "heartbeat" else None
    for n in range(50):
        world.send(T0 + n * 100 * MS + 5 * MS, "a", "b", beat, copies=[] if beat else [(0, 0, 3 * MS)])
    world.chatter(T0 - S, T0 + 9 * S)
    if beat:
        assert "nothing places it" in sojourn("analyze", *world.write(tmp_path), check=False).stderr
    else:
        assert analyze(world.write(tmp_path)) == {second: (10, 0, 0) for second in range(5)}


def test_identical_packets_on_two_carriers_make_no_step(tmp_path):
    world = World({"a": "e1 h1 h2", "b": "h1 h2"})
    world.taps["b-h2"].clock = ""
    for n in range(100):
        packet = world.packet("a", "b")
        world.send(T0 + 3 * S + n * 10 * MS, "a", "b", packet, via=1)
        if n >= 95:
            world.send(T0 + 5 * S + n * 10 * MS, "a", "b", packet, via=0)
    world.chatter(T0 - S, T0 + 9 * S)
    run = sojourn("analyze", *world.write(tmp_path))
    assert "stepped" not in run.stderr and "clock_step" not in run.stdout
