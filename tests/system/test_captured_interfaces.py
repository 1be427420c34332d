"""Captures of several interfaces, in one pcapng file or in a file each."""

import json
import struct
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import pytest
from frames import CaptureFormat, Packet, plain
from harness import sojourn
from players import Stream, final_rows
from taps import MS, S, T0, US, World
from test_leaky_taps import soon
from test_odd_captures import totals

BFD = Packet("10.2.255.1", "10.2.255.2", src_port=49_152, dst_port=3784)
HELLO = T0 + 50_009 * US, plain(BFD)[0]


def as_pcapng(interfaces):
    """The header, and the records with their times."""
    form = CaptureFormat(pcapng=True)
    section = form.header()[:28]
    records = sorted(
        (time, number, form.record(time, frame)) for number, frames in enumerate(interfaces) for time, frame in frames
    )
    numbered = [(time, record[:8] + struct.pack("<I", number) + record[12:]) for time, number, record in records]
    return section + form.header()[len(section) :] * len(interfaces), numbered


def analyze_interfaces(world, folder, interfaces, in_one_file=True):
    """`interfaces` has the far tap's frames, as a list for each."""
    arguments = world.write(folder)[:-2]
    captures = [as_pcapng(interfaces)] if in_one_file else [as_pcapng([frames]) for frames in interfaces]
    files = [header + b"".join(record for _, record in records) for header, records in captures]
    for number, content in enumerate(files):
        (folder / f"far-{number}").write_bytes(content)
        arguments += ["--capture", f"b-h1={folder}/far-{number}"]
    done = sojourn("analyze", *arguments, "--rows", "all", "--format", "jsonl")
    return [json.loads(line) for line in done.stdout.splitlines()]


def fibres(is_lost=lambda n: False, start=T0):
    """A lane with 250 packets a second each way, and the far tap's frames by direction. Both fibres have BFD."""
    world = World({"a": "h1", "b": "h1"})
    far, ways = world.taps["b-h1"], []
    for src, dst in "ab", "ba":
        for n in range(4000):
            time = start + n * 4 * MS + (src == "b") * MS
            world.send(time, src, dst, world.packet(src, dst, src_port=7000), reach=2 - (src == "a" and is_lost(n)))
        for time in range(start - S + len(ways) * 7 * US, start + 20 * S, 50 * MS):
            far.hear(time + 500 * US, plain(BFD))
        ways.append(far.frames)
        far.frames = []
    world.chatter(start - S, start + 20 * S)
    return world, *ways


@pytest.mark.parametrize("in_one_file", [True, False])
def test_what_a_dark_fibre_misses_is_not_lost(tmp_path, in_one_file):
    world, arriving, leaving = fibres()
    arriving = [one for one in arriving if not T0 + 5 * S < one[0] < T0 + 10 * S]
    found = totals(analyze_interfaces(world, tmp_path, [arriving, leaving], in_one_file))
    assert found == {"sent": 4000, "lost": 0, "unknown": 1249}


def test_nor_is_what_a_flapping_one_misses_while_the_other_has_the_answers(tmp_path):
    world, arriving, leaving = fibres()
    arriving = [one for one in arriving if (one[0] - T0) // MS % 1200 < 600]
    assert totals(analyze_interfaces(world, tmp_path, [leaving, arriving]))["lost"] == 0


@pytest.mark.parametrize("in_one_file", [True, False])
def test_an_outage_is_loss_if_the_fibre_goes_on_hearing_hellos(tmp_path, in_one_file):
    world, arriving, leaving = fibres(lambda n: 1250 <= n < 2500)
    assert totals(analyze_interfaces(world, tmp_path, [arriving, leaving], in_one_file))["lost"] == 1250


def test_an_interface_that_falls_silent_hides_no_loss_if_it_had_no_lane_or_another_took_over(tmp_path):
    world, arriving, leaving = fibres(lambda n: n % 100 == 50 and n > 1500)
    local = [(T0 + n * MS + 3 * US, plain(replace(BFD, dst_port=53))[0]) for n in range(3000)]
    before, after = ([one for one in arriving if (one[0] < T0 + 4 * S) == is_first] for is_first in (True, False))
    found = totals(analyze_interfaces(world, tmp_path, [local, before, leaving, after]))
    assert found == {"sent": 4000, "lost": 25, "unknown": 0}


def test_bursts_on_another_interface_hide_no_loss_of_short_flows(tmp_path):
    world = World({"a": "h1", "b": "h1", "c": "h1"})
    for n in range(8000):
        world.send(T0 + n * 2 * MS, "a", "b", reach=2 - (n % 5 == 0))
    arriving = world.taps["b-h1"].frames
    bursts = [
        (T0 + n * 2 * MS + 7 * US, plain(Packet("10.2.0.9", "10.3.0.9", payload=b"%9d" % n))[0])
        for n in range(8000)
        if n % 300 < 150
    ]
    world.taps["b-h1"] = world.taps.pop("b-h1")
    rows = analyze_interfaces(world, tmp_path, [arriving, [*bursts, HELLO]])
    assert totals([row for row in rows if 8 <= row["time"] - T0 // S < 12])["lost"] == 400


def test_what_a_flapping_member_of_a_bundle_misses_of_short_flows_is_not_lost(tmp_path):
    """It brings the lane's answers too. The lane loses one packet in 50."""
    world = World({"a": "h1", "b": "h1"})
    for n in range(16_000):
        world.send(T0 + n * MS, "a", "b", reach=2 - (n % 50 == 0))
    arriving, world.taps["b-h1"].frames = world.taps["b-h1"].frames, []
    for n in range(4000):
        world.send(T0 + n * 4 * MS + 300 * US, "b", "a")
    flapping = [one for one in arriving[1::2] + world.taps["b-h1"].frames if (one[0] - T0) // MS % 1200 < 600]
    rows = analyze_interfaces(world, tmp_path, [arriving[::2], [*flapping, HELLO]])
    assert totals([row for row in rows if 8 <= row["time"] - T0 // S < 12])["lost"] <= 80


def test_an_old_outbound_packet_keeps_no_dead_interface_in_charge_after_a_failover(tmp_path):
    world, arriving, leaving = fibres(lambda n: n % 100 == 50 and n > 1500)
    before, after = ([one for one in arriving if (one[0] < T0 + 4 * S) == is_first] for is_first in (True, False))
    assert totals(analyze_interfaces(world, tmp_path, [before + leaving[100:101], [HELLO, *after]]))["lost"] == 25


def test_another_sites_lane_on_another_interface_vouches_for_no_dark_one(tmp_path):
    world = World({"a": "h1", "c": "h1", "b": "h1"})
    far, lanes = world.taps["b-h1"], []
    for site, later in ("a", 0), ("c", MS):
        for n in range(3000):
            world.send(T0 + n * 4 * MS + later, site, "b", world.packet(site, "b", src_port=7000))
        lanes.append([*far.frames, (HELLO[0] + later, HELLO[1])])
        far.frames = []
    world.chatter(T0 - S, T0 + 16 * S)
    lanes[0] = [one for one in lanes[0] if not T0 + 4 * S < one[0] < T0 + 9 * S]
    assert totals(analyze_interfaces(world, tmp_path, lanes))["lost"] == 0


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize("dark_until", [5 * S, 30 * S])
def test_what_a_fibre_misses_from_the_start_is_not_lost(tmp_path, dark_until, is_first):
    world, arriving, leaving = fibres()
    interfaces = [[one for one in arriving if one[0] > T0 + dark_until], leaving]
    found = totals(analyze_interfaces(world, tmp_path, interfaces[:: 1 if is_first else -1]))
    assert found["lost"] == 0 and found["unknown"] > 1200


def test_an_interface_that_never_has_a_frame_hides_no_loss_beside_one_that_brings_arrivals(tmp_path):
    world, arriving, leaving = fibres(lambda n: n % 100 == 50)
    assert totals(analyze_interfaces(world, tmp_path, [[], arriving, leaving, []]))["lost"] == 40


def test_what_one_dark_member_of_a_bundle_misses_is_not_lost(tmp_path):
    world, arriving, leaving = fibres()
    members = [arriving[::2] + leaving, [one for one in arriving[1::2] if not T0 + 5 * S < one[0] < T0 + 10 * S]]
    assert totals(analyze_interfaces(world, tmp_path, members))["lost"] == 0


def test_what_a_dark_fibre_with_no_hellos_misses_is_not_lost(tmp_path):
    world, arriving, leaving = fibres()
    arriving = [one for one in arriving if one[1] != HELLO[1] and not T0 + 5 * S < one[0] < T0 + 10 * S]
    assert totals(analyze_interfaces(world, tmp_path, [arriving, leaving]))["lost"] == 0


def test_a_stream_doubts_what_its_dark_fibre_misses_and_finds_the_other_losses(start_cluster):
    cluster = start_cluster(World({"a": "h1", "b": "h1"}).network(), 1)
    start = soon()
    world, arriving, leaving = fibres(lambda n: n > 2500 and n % 100 == 50, start)
    arriving = [one for one in arriving if not start + 4 * S < one[0] < start + 8 * S]
    header, records = as_pcapng([arriving, leaving, []])
    near, far = world.taps["a-h1"], SimpleNamespace(name="b-h1", format=SimpleNamespace(header=lambda: header))
    for stream in [Stream(cluster, near, list(near.records())), Stream(cluster, far, records)]:
        stream.finish()
    found = totals(final_rows(cluster, start, start + 16 * S))
    assert found["lost"] == 15 and 990 < found["unknown"] < 1010


def dark_among_stalls(folder, seed):
    """The totals when a fibre goes dark four times, and the senders stall now and then.
    What was due in a stall comes at its end, both ways. There are no hellos."""
    world, chance = World({"a": "h1", "b": "h1"}), Random(seed)
    stalls = [(begin, begin + chance.randrange(20, 400) * MS) for begin in chance.sample(range(0, 22 * S, MS), 25)]
    far, ways = world.taps["b-h1"], []
    for src, dst in "ab", "ba":
        for n in range(12_000):
            due = n * 2 * MS + (src == "b") * MS
            time = max([due] + [end + (due - begin) // 100 for begin, end in stalls if begin <= due < end])
            world.send(T0 + time, src, dst, world.packet(src, dst, src_port=7000))
        ways.append(far.frames)
        far.frames = []
    spells = [(5000, 5270), (9000, 9500), (13_000, 13_900), (17_000, 18_700)]
    arriving = [one for one in ways[0] if not any(begin <= (one[0] - T0) // MS < end for begin, end in spells)]
    return totals(analyze_interfaces(world, folder, [arriving, ways[1]]))


@pytest.mark.parametrize("seed", [*range(12), 27, 31, 40, 41, 50, 51, 83])
def test_a_fibre_whose_senders_stall_now_and_then_gives_no_loss_when_it_goes_dark(tmp_path, seed):
    found = dark_among_stalls(tmp_path, seed)
    assert found["lost"] == 0 and found["unknown"] > 1000
