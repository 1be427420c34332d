"""Steady traffic, direct or by a hub, for two_sites.py."""

import struct
from pathlib import Path

from rig.two_sites import CONTROL, Net, ip, main, total, udp  # noqa: F401


def encrypted(n, src, dst):
    return ip(src, dst, 50, struct.pack("!I", 77) + n.random.randbytes(84), ident=n.random.randrange(65536))


def through_hub_c(**keys):
    n = Net("a-h1 c-h1 c-h2 b-h1", **keys)
    for site in "ab":
        n.text = n.text.replace(f'name = "{site}"\n', f'name = "{site}"\nvia = ["c"]\n')
    Path(n.config).write_text(n.text)
    return n


def carry(n, t, way, *packet, ttl=64, **fields):
    """One datagram passes the taps, 5 ms and one router apart."""
    for hop, tap in enumerate(way.split()):
        n.see(tap, t + hop * 0.005, udp(*packet, ttl=ttl - hop, **fields))


def steady(n, way, pps):
    for k, t in enumerate(n.times(pps)):
        carry(n, t, way, "10.1.0.9", "10.2.0.9", 6000, 6000, n.random.randbytes(64), ident=k)


def to_b(n):
    return total([row for row in n.rows() if row["dst_site"] == "b"])
