#!/usr/bin/python3 -B
# bug: thatcher-4, slow
"""A capture of an optical tap has one interface for each direction, and BFD on both. The arrivals' fibre is dark for
5 s. `analyze` calls what it misses lost. --files: one file for each interface. --control: both fibres are dark."""
import struct
import sys
from pathlib import Path

from rig.flapping_taps import CONTROL, PCAP, Net, leaves, main, total


def block(kind, body):
    body += bytes(-len(body) % 4)
    return struct.pack("<II", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)


def pcapng(n, frames):
    out = [block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))] + 2 * [block(1, struct.pack("<HHI", 1, 0, 0))]
    for t, frame in frames:
        stamp = divmod(n.t0 * 10**6 + round(t * 1e6), 2**32)
        out.append(block(6, struct.pack("<5I", leaves(frame), *stamp, len(frame), len(frame)) + frame))
    return b"".join(out)


def pcap(n, frames, outbound):
    return PCAP + b"".join(n.record("b-h1", t, frame) for t, frame in frames if leaves(frame) == outbound)


def body():
    n = Net(seconds=16)
    n.background("a-h1 b-h1", pps=200)
    n.background("b-h1 a-h1", pps=200)
    frames = [(t, frame) for t, frame in sorted(n.frames["b-h1"]) if not 5 < t < 10 or (leaves(frame) and not CONTROL)]
    n.write()
    options = ["--config", n.config, "--capture", f"a-h1={n.dir}/a-h1.pcap"]
    files = [pcap(n, frames, way) for way in (False, True)] if "--files" in sys.argv else [pcapng(n, frames)]
    for number, content in enumerate(files):
        Path(n.dir, f"far-{number}").write_bytes(content)
        options += ["--capture", f"b-h1={n.dir}/far-{number}"]
    got = total(n.run_analyze(*options))
    assert got["delivered"] > 2000
    return got["lost"], f"every packet arrived; wan says {got}"


main(body)
