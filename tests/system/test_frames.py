"""Frames that are hard to read, or that cannot be, never count as loss."""

import json
import struct
from pathlib import Path

import pytest
from frames import MACS, Packet, carried, ethernet, ip
from harness import sojourn
from taps import MS, S, T0, World

CAPTURES = Path(__file__).parent / "captures"
MIRROR = ("192.0.2.1", "192.0.2.2")


def analyze(*arguments):
    """From a to b: sent, delivered, lost and unknown; the reasons for the unknown; and the warnings."""
    run = sojourn("analyze", "--format", "jsonl", *arguments)
    rows = [
        row for row in map(json.loads, run.stdout.splitlines()) if (row["segment"], row["src_site"]) == ("wan", "a")
    ]
    counts = tuple(sum(row[field] for row in rows) for field in ("sent", "delivered", "lost", "unknown"))
    reasons = {cause["reason"] for row in rows if row["unknown"] for cause in row["unknown_because"]}
    return counts, reasons, "".join(line for line in run.stderr.splitlines() if line.startswith("warning"))


@pytest.mark.parametrize(
    "far",
    "far.pcap sliced.pcap time-tag-inbound.pcap pseudowire.pcap picoseconds.pcapng "
    "arista-header.pcap modified-header.pcap erf.pcap third-host-far.pcap port-6635-far.pcap".split(),
)
def test_every_form_of_one_capture_gives_its_counts(far):
    near = far.replace("far", "near") if "far" in far else "near.pcap"
    counts, _, warnings = analyze(CAPTURES / near, CAPTURES / far, "--clock-error-us", 5)
    assert counts == (60, 57, 3, 0)
    assert "cut short" in warnings if far == "sliced.pcap" else not warnings


def test_an_interface_with_nothing_but_arrivals_vouches_only_until_its_last_frame():
    """The file's other interface goes on with ARP. Two of the three losses fall in the last loss wait."""
    counts, reasons, warnings = analyze(
        CAPTURES / "near.pcap", CAPTURES / "unread-interface.pcapng", "--clock-error-us", 5
    )
    assert (counts, reasons) == ((60, 57, 1, 2), {"tap_silent"})
    assert "interface 1 of the capture is or was silent" in warnings


def test_tzsp_gives_the_same_counts_while_the_mirror_itself_shows_life(tmp_path):
    """The file's ARP is unwrapped, so it would go on after the mirror had died."""
    data, at = (CAPTURES / "tzsp.pcap").read_bytes(), 24
    mirrored = data[:at]
    while at < len(data):
        size = struct.unpack_from("<I", data, at + 8)[0]
        frame = data[at + 16 : at + 16 + size]
        if frame[12:14] == b"\x08\x06":
            frame = ethernet(carried(("203.0.113.1", "203.0.113.9"), 17, b"\1\0\0\1\1" + frame, 37008))
        mirrored += data[at : at + 8] + struct.pack("<2I", len(frame), len(frame)) + frame
        at += 16 + size
    (tmp_path / "far.pcap").write_bytes(mirrored)
    near, declared = CAPTURES / "near.pcap", ("--clock-error-us", 5)
    assert analyze(near, tmp_path / "far.pcap", *declared) == ((60, 57, 3, 0), set(), "")
    assert analyze(near, CAPTURES / "tzsp.pcap", *declared) == ((60, 57, 1, 2), {"tap_silent"}, "")


def test_what_a_mirror_drops_is_not_lost():
    counts, reasons, warnings = analyze(CAPTURES / "near.pcap", CAPTURES / "erspan-gaps.pcap", "--clock-error-us", 5)
    assert counts[:2] == (60, 53) and counts[2] <= 3
    assert reasons == {"capture_drops"} and "203.0.113.1" in warnings


def path(folder, wire, v6=False):
    """a sends 200 packets and loses 20. Its far tap hears them through `wire`, and b's own as they are."""
    world = World({"a": "h1", "b": "h1"})
    world.taps["b-h1"].wire = lambda p: [wire(p) if p.src == world.host("a", v6) else ethernet(ip(p))]
    for n in range(200):
        for src, dst in ("ab", "ba"):
            packet = world.packet(src, dst, v6, proto=6, src_port=7000, seq=1000 * n, payload=bytes([n] * 300))
            world.send(T0 + n * 10 * MS, src, dst, packet, reach=2 - (n % 10 == 5))
    world.chatter(T0 - S, T0 + 6 * S)
    return world.write(folder)


@pytest.mark.parametrize("v6", [False, True])
@pytest.mark.parametrize("trailer", [0, 4, 20])
@pytest.mark.parametrize("length", [64, 96, 128, 160])
def test_sliced_frames_are_matched_on_what_they_hold(tmp_path, length, trailer, v6):
    counts, _, _ = analyze(*path(tmp_path, lambda p: ethernet(ip(p))[:length] + b"\xa5" * trailer, v6))
    if v6 and (length, trailer) == (64, 20):
        assert counts[2] == 0  # Too few of the packet's own bytes are left to tell where the trailer starts.
    else:
        assert counts == (200, 180, 20, 0)


@pytest.mark.parametrize("v6", [False, True])
@pytest.mark.parametrize(
    "named, wrap",
    [
        ("EtherType 0x8abc", lambda d: ethernet(d, b"\x8a\xbc" + bytes(10))),
        ("EtherType 0x88b5", lambda d: MACS + b"\x88\xb5" + bytes(byte ^ 0x5A for byte in d)),
        ("UDP port 7932", lambda d: ethernet(carried(MIRROR, 17, bytes(12) + ethernet(d), 7932))),
        ("EtherType 0x1234", lambda d: ethernet(carried(MIRROR, 47, b"\0\0\x12\x34" + ethernet(d)))),
    ],
)
def test_a_header_that_is_not_read_gives_unknown_and_is_named(tmp_path, named, wrap, v6):
    counts, reasons, warnings = analyze(*path(tmp_path, lambda p: wrap(ip(p)), v6))
    assert counts == (200, 0, 0, 200)
    assert "frames_unreadable" in reasons and named in warnings


def test_two_captures_with_nothing_readable_in_common_name_the_header(tmp_path):
    for name, tag in (("near", b""), ("far", b"\x8a\xbc\0\0")):
        frame = ethernet(ip(Packet(*MIRROR)), tag)
        header = (CAPTURES / "near.pcap").read_bytes()[:24]
        (tmp_path / name).write_bytes(header + struct.pack("<4I", 9, 0, len(frame), len(frame)) + frame)
    run = sojourn("analyze", tmp_path / "near", tmp_path / "far", check=False)
    assert run.returncode == 1 and "EtherType 0x8abc" in run.stderr


def test_what_an_endace_card_drops_is_not_lost(tmp_path):
    data = bytearray((CAPTURES / "erf.pcap").read_bytes())
    at = 24
    while at < len(data):
        size = struct.unpack_from("<I", data, at + 8)[0]
        data[at + 16 + 13] = size > 100
        at += 16 + size
    (tmp_path / "erf.pcap").write_bytes(data)
    counts, reasons, _ = analyze(CAPTURES / "near.pcap", tmp_path / "erf.pcap", "--clock-error-us", 5)
    assert (counts, reasons) == ((60, 57, 0, 3), {"capture_drops"})
