"""Captures with two interfaces."""

import struct
from pathlib import Path

from rig.steady_lanes import CONTROL, Net, carry, encrypted, main, steady, through_hub_c, to_b, total, udp  # noqa: F401


def block(kind, body):
    body += bytes(-len(body) % 4)
    return struct.pack("<II", kind, len(body) + 12) + body + struct.pack("<I", len(body) + 12)


def is_bfd(frame):
    return frame[36:38] == struct.pack("!H", 3784)


def analyze_two_interfaces(n, tap, interface_of):
    """The tap's capture is a pcapng file. `interface_of(time, frame)` is 0 or 1, or None for a frame that it lacks."""
    out = [block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))] + 2 * [block(1, struct.pack("<HHI", 1, 0, 0))]
    for t, frame in sorted(n.frames[tap]):
        if (place := interface_of(t, frame)) is not None:
            stamp = divmod(n.t0 * 10**6 + round(t * 1e6), 2**32)
            out.append(block(6, struct.pack("<5I", place, *stamp, len(frame), len(frame)) + frame))
    n.write()
    Path(n.dir, f"{tap}.pcap").write_bytes(b"".join(out))
    captures = [word for name in n.frames for word in ("--capture", f"{name}={n.dir}/{name}.pcap")]
    return n.run_analyze("--config", n.config, *captures)
