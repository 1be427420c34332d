"""`sojourn analyze` on public captures of the same traffic at two points. The figures are those of their SOURCES.md."""

import csv
import gzip
import json
import os
import struct
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest
from frames import CaptureFormat
from harness import sojourn
from taps import MS, S, T0, US, World

MPTCP = ("mptcp-client_1_tcp_only-snap160.pcapng", "mptcp-server_1_tcp_only-snap160.pcapng")
SIMTCP = ("simtcp-trace_node_left.pcap", "simtcp-trace_node_right.pcap")


def analyze(*arguments):
    rows = map(json.loads, sojourn("analyze", "--format", "jsonl", *arguments).stdout.splitlines())
    return [row for row in rows if row["segment"] == "wan"]


def counts(rows, site):
    own = [row for row in rows if row["src_site"] == site]
    return tuple(sum(row[field] for row in own) for field in ("sent", "delivered", "lost", "unknown"))


def delay_range(rows, site):
    delays = [row["delay_us"] for row in rows if row["src_site"] == site and row["delay_us"]]
    assert not any(delay["degraded"] for delay in delays)
    return min(delay["min"] for delay in delays), max(delay["max"] for delay in delays)


@pytest.fixture
def pair(captures):
    return lambda names: [captures / "two-point" / name for name in names]


def test_mptcp_losses_and_delays(pair):
    rows = analyze(*pair(MPTCP), "--clock-error-us", 1)
    assert counts(rows, "a") == (1417, 1400, 17, 0)
    assert counts(rows, "b") == (1375, 1364, 11, 0)
    assert delay_range(rows, "a") == pytest.approx((50_009, 410_513), abs=2)
    assert delay_range(rows, "b") == pytest.approx((50_008, 245_065), abs=2)


def test_packets_in_flight_at_the_end_are_unknown(pair):
    rows = analyze(*pair(SIMTCP), "--clock-error-us", 1)
    assert counts(rows, "a") == (264, 263, 0, 1)
    assert counts(rows, "b") == (7214, 7213, 0, 1)
    assert delay_range(rows, "a") == pytest.approx((13_184, 366_700), abs=2)
    assert delay_range(rows, "b") == pytest.approx((13_183, 18_067), abs=2)


def shifted(pcap, seconds):
    data = bytearray(pcap)
    at = 24
    while at < len(data):
        stamp, _, size = struct.unpack_from("<III", data, at)
        struct.pack_into("<I", data, at, stamp + seconds)
        at += 16 + size
    return bytes(data)


def test_a_gzipped_capture_on_a_clock_hours_off_gives_the_same_counts(pair, tmp_path):
    left, right = pair(SIMTCP)
    moved = tmp_path / "right.pcap.gz"
    moved.write_bytes(gzip.compress(shifted(right.read_bytes(), 5 * 3600 + 7)))
    rows = analyze(left, moved)
    assert counts(rows, "a") == (264, 263, 0, 1)
    assert counts(rows, "b") == (7214, 7213, 0, 1)
    assert all(row["delay_us"]["degraded"] for row in rows if row["delay_us"])


@pytest.mark.parametrize("content", [None, b"", b"not a capture at all, but long enough for a header"])
def test_an_unusable_capture_is_named(tmp_path, content):
    bad = tmp_path / "bad.pcap"
    if content is not None:
        bad.write_bytes(content)
    done = sojourn("analyze", bad, bad, check=False)
    assert done.returncode != 0
    assert "bad.pcap" in done.stderr
    assert done.stdout == ""


def test_frames_that_are_cut_short_only_late_in_a_file(tmp_path):
    """Some seconds have been printed by then. None comes twice, and the later ones are still decided."""
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].format = CaptureFormat(snap=80)
    for n in range(130_000):
        packet = world.packet("a", "b")
        padding = bytes(200 if n >= 125_000 else 0)
        world.send(
            T0 + n * MS, "a", "b", replace(packet, payload=packet.payload[:12] + padding), reach=2 - (n % 100 == 0)
        )
    world.chatter(T0 - S, T0 + 135 * S)
    run = sojourn("analyze", "--format", "jsonl", *world.write(tmp_path))
    rows = [row for row in map(json.loads, run.stdout.splitlines()) if row["segment"] == "wan"]
    assert "its frames are cut short" in run.stderr
    assert counts(rows, "a") == (130_000, 128_700, 1300, 0)


def test_many_cores_print_what_one_does_and_long_verdicts_lose_no_row(tmp_path):
    """The load is enough for several matchers, and for verdicts of several pages."""
    sojourn("emulate", "captures", "--scenario", "reference", "--sites", "3", "--duration", "2", "--dir", tmp_path)
    arguments = ["analyze", "--format", "csv", "--rows", "all", "--config", tmp_path / "network.toml"]
    arguments += [f"--capture={file.stem}={file}" for file in tmp_path.glob("*.pcap")]
    text = sojourn(*arguments).stdout
    one_core = {min(os.sched_getaffinity(0))}
    assert sojourn(*arguments, preexec_fn=lambda: os.sched_setaffinity(0, one_core)).stdout == text
    in_paths, in_flows, flow_rows = Counter(), Counter(), Counter()
    for row in csv.DictReader(text.splitlines()):
        verdict = row["time"], row["src_site"], row["dst_site"]
        (in_flows if row["src"] else in_paths)[*verdict, row["segment"], row["from"]] += int(row["sent"])
        flow_rows[verdict] += 1
    assert max(flow_rows.values()) > 2 * 4096
    assert in_flows == in_paths


def test_one_capture_is_not_compared_with_itself(tmp_path):
    sojourn("emulate", "captures", "--duration", 1, "--sites", 2, "--dir", tmp_path)
    (tmp_path / "far.pcap").symlink_to("north-h1.pcap")
    done = sojourn("analyze", tmp_path / "north-h1.pcap", tmp_path / "far.pcap", check=False)
    assert done.returncode == 1 and "give one from each end" in done.stderr


def test_a_queue_in_both_directions_is_not_called_a_step():
    folder = Path(__file__).parent / "captures"
    run = sojourn("analyze", "--format", "jsonl", folder / "queue-near.pcap", folder / "queue-far.pcap")
    rows = [row for row in map(json.loads, run.stdout.splitlines()) if row["segment"] == "wan"]
    assert counts(rows, "a") == counts(rows, "b") == (100, 100, 0, 0)
    assert "step" not in run.stderr


def test_hosts_whose_packets_all_begin_alike_are_not_left_out(tmp_path):
    """As QUIC's do, with a long connection ID and no IP ID."""
    world = World({"a": "e1", "b": "e1"})
    for n in range(400):
        for src, dst in ("a", "b"), ("b", "a"):
            quic = world.packet(src, dst, v6=True, src_port=443, payload=bytes(20) + struct.pack("!Q", n))
            world.send(T0 + n * 10 * MS, src, dst, quic, reach=1 if src == "a" and n in (50, 70) else 2)
    world.chatter(T0 - S, T0 + 8 * S)
    world.write(tmp_path)
    assert counts(analyze(tmp_path / "a-e1.pcap", tmp_path / "b-e1.pcap"), "a") == (400, 398, 2, 0)


@pytest.mark.parametrize("tick_ms, routers, coarse", [(1000, 0, "b"), (1000, 1, "ab"), (500, 0, "a")])
def test_stamps_in_long_ticks_misplace_no_host_and_pass_for_no_step(tmp_path, tick_ms, routers, coarse):
    world = World({"a": "e1", "b": "e1"})
    for tap in world.taps.values():
        tap.rewrite = lambda packet: replace(packet, ttl=packet.ttl + 1 - routers)
        if tap.site in coarse:
            tap.stamp = lambda time: time - time % (tick_ms * MS)
    for n in range(2000):
        for src, dst in ("a", "b"), ("b", "a"):
            hosts = {"src": world.host(src, number=1 + n % 40), "dst": world.host(dst, number=1 + n % 40)}
            time = T0 + world.random.randrange(10 * S)
            world.send(time, src, dst, replace(world.packet(src, dst), **hosts), reach=2 if n % 49 else 1)
    world.chatter(T0 - 3 * S, T0 + 17 * S)
    world.write(tmp_path)
    rows = analyze(tmp_path / "a-e1.pcap", tmp_path / "b-e1.pcap")
    for site in "ab":
        sent, _, lost, _ = counts(rows, site)
        assert (sent, lost) == (2000, 41)
    assert {cause["reason"] for row in rows for cause in row["unknown_because"]} <= {"clock_uncertain", "not_capturing"}
    variations = [row["variation_us"] for row in rows if row["variation_us"]]
    assert variations and all(one["max"] <= one["error_bound"] for one in variations)
    delays = [row["delay_us"] for row in rows if row["delay_us"] and row["delay_us"]["error_bound"] is not None]
    assert delays and all(abs(one[end] - 20_000) <= one["error_bound"] for one in delays for end in ("min", "max"))


@pytest.mark.parametrize("slow_ms, raised_ttl", [(3, 0), (0, 2)])
def test_a_declared_error_that_exceeds_the_delay_does_not_turn_one_way_traffic_round(tmp_path, slow_ms, raised_ttl):
    world = World({"a": "e1", "b": "e1"})
    world.taps["b-e1"].stamp = lambda time: time - slow_ms * MS
    world.taps["b-e1"].rewrite = lambda packet: replace(packet, ttl=packet.ttl + raised_ttl)
    for n in range(400):
        world.send(T0 + n * 10 * MS, "a", "b", wan=MS, reach=1 if n in (50, 70) else 2)
    world.chatter(T0 - S, T0 + 8 * S)
    world.write(tmp_path)
    rows = analyze(tmp_path / "a-e1.pcap", tmp_path / "b-e1.pcap", "--clock-error-us", 5000)
    assert counts(rows, "a") == (400, 398, 2, 0)


@pytest.mark.parametrize("step_ms, tick_us", [(2000, 1), (-300, 1), (50, 1), (-2000, 10_000)])
def test_a_step_turns_no_hosts_round(tmp_path, step_ms, tick_us):
    world = World({"a": "e1", "b": "e1"})

    def stamp(time):
        return time - time % (tick_us * US) + (step_ms * MS if time > T0 + 4 * S else 0)

    world.taps["b-e1"].stamp = stamp
    for n in range(800):
        # Each half of the capture has hosts of its own, and only the later ones are answered.
        for src, dst in [("a", "b"), ("b", "a")][: 1 + n // 400]:
            hosts = {"src": world.host(src, number=1 + n // 400), "dst": world.host(dst, number=1 + n // 400)}
            time = T0 + n * 10 * MS + world.random.randrange(10 * MS)
            world.send(time, src, dst, replace(world.packet(src, dst), **hosts), wan=5 * MS)
    world.chatter(T0 - S, T0 + 12 * S)
    world.write(tmp_path)
    rows = analyze("--rows=flow", tmp_path / "a-e1.pcap", tmp_path / "b-e1.pcap")
    assert {row["flow"]["src"] for row in rows if row["src_site"] == "a"} == {"10.1.0.1", "10.1.0.2"}


def test_one_pairs_queue_turns_no_other_hosts_round(tmp_path):
    world = World({"a": "e1", "b": "e1"})
    other = {"src": world.host("a", number=2), "dst": world.host("b", number=2)}
    for n in range(800):
        time = T0 + n * 10 * MS + world.random.randrange(MS)
        world.send(time, "a", "b", wan=(5 + min(300, max(0, n - 200))) * MS)
        world.send(time + 3 * MS, "b", "a", wan=5 * MS)
        world.send(time + 6 * MS, "a", "b", replace(world.packet("a", "b"), **other), wan=5 * MS)
    world.chatter(T0 - S, T0 + 12 * S)
    world.write(tmp_path)
    rows = analyze("--rows=flow", tmp_path / "a-e1.pcap", tmp_path / "b-e1.pcap")
    assert {row["flow"]["src"] for row in rows if row["src_site"] == "a"} == {"10.1.0.9", "10.1.0.2"}


def test_hosts_that_talk_one_way_are_placed_by_those_that_answer_just_then(tmp_path):
    world = World({"a": "e1", "b": "e1"})
    world.taps["b-e1"].stamp = lambda time: time - (300 * MS if time > T0 + 6 * S else 0)
    world.taps["b-e1"].rewrite = lambda packet: replace(packet, ttl=packet.ttl + 1)
    world.taps["a-e1"].rewrite = world.taps["b-e1"].rewrite
    for n in range(800):
        time = T0 + n * 10 * MS
        world.send(time, "a", "b")
        world.send(time + 3 * MS, "b", "a")
        if n > 650:
            hosts = {"src": world.host("a", number=1), "dst": world.host("b", number=1)}
            world.send(time + 6 * MS, "a", "b", replace(world.packet("a", "b"), **hosts))
    world.chatter(T0 - S, T0 + 12 * S)
    world.write(tmp_path)
    rows = analyze("--rows=flow", tmp_path / "a-e1.pcap", tmp_path / "b-e1.pcap")
    assert {row["flow"]["src"] for row in rows if row["src_site"] == "a"} == {"10.1.0.1", "10.1.0.9"}


def test_a_clock_that_jumps_seconds_ahead_for_a_moment_stops_no_analysis(tmp_path):
    world = World({"a": "e1", "b": "e1 h1"})
    for tap in world.taps["b-e1"], world.taps["b-h1"]:
        tap.clock = ""
        tap.stamp = lambda time: time + (5 * S if 20_200 * MS < time - T0 < 20_240 * MS else 0)
    for n in range(1500):
        # A copy makes a verdict read far back.
        world.send(T0 + n * 20 * MS, "a", "b", copies=[(1, 0, 9 * MS), (2, 0, 9 * MS)] * (n % 50 == 0))
        world.send(T0 + n * 20 * MS + 7 * MS, "b", "a")
    world.chatter(T0 - S, T0 + 34 * S, 5 * MS)
    sent, delivered, lost, _ = counts(analyze(*world.write(tmp_path)), "a")
    assert (sent, lost) == (1500, 0) and delivered > 1200


@pytest.mark.parametrize("wan_ms, is_answered, error_ms", [(300, False, 2000), (249, True, None), (300, True, 301)])
def test_a_row_whose_second_is_a_guess_says_so(tmp_path, wan_ms, is_answered, error_ms):
    """With answers, a clock that is a whole delay further off gives the same stamps, if one way takes no time."""
    world = World({"a": "e1 h1", "b": "e1"})
    for tap in world.taps["a-e1"], world.taps["a-h1"]:
        tap.clock, tap.stamp = "", lambda time: time + 4 * S
    for n in range(400):
        world.send(T0 + n * 10 * MS, "a", "b", wan=wan_ms * MS)
        if is_answered:
            world.send(T0 + n * 10 * MS + 3 * MS, "b", "a", wan=wan_ms * MS)
    world.chatter(T0 - S, T0 + 8 * S)
    rows = [row for row in analyze("--rows=all", *world.write(tmp_path)) if row["sent"]]
    assert sum(row["delivered"] for row in rows if row["src_site"] == "a" and not row["flow"]) == 400
    for row in rows:
        is_marked = {"reason": "clock_uncertain", "probe": row["from"]} in row["unknown_because"]
        expected = error_ms if row["src_site"] == "a" else None
        assert (is_marked, row.get("time_error_ms")) == (expected is not None, expected)


def test_so_does_one_from_a_capture_that_nothing_places(tmp_path):
    world = World({"a": "e1", "b": "e1"})
    world.taps["a-e1"].clock, world.taps["a-e1"].stamp = "", lambda time: time + 400 * MS
    world.taps["b-e1"].rewrite = lambda packet: replace(packet, src_port=1, payload=world.random.randbytes(60))
    for n in range(400):
        world.send(T0 + n * 10 * MS, "a", "b")
    world.chatter(T0 - S, T0 + 8 * S)
    rows = [row for row in analyze(*world.write(tmp_path)) if row["sent"]]
    assert rows and all({"reason": "clock_uncertain", "probe": "a-e1"} in row["unknown_because"] for row in rows)
    assert all(row["time_error_ms"] == 2000 for row in rows)
