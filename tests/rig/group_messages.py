"""Writes captures of one multicast feed from site a to site b, with given membership messages, and runs `analyze`."""
import json
import os
import random
import socket
import struct
import subprocess
import tempfile
from collections import Counter

SOJOURN = os.environ.get("SOJOURN", "build/bin/sojourn")
T0 = 1700000000


def A(t):
    return socket.inet_pton(socket.AF_INET6 if ":" in t else socket.AF_INET, t)


def csum(b):
    b += b"\0" * (len(b) % 2)
    s = sum(struct.unpack("!%dH" % (len(b) // 2), b))
    while s >> 16:
        s = (s & 0xFFFF) + (s >> 16)
    return struct.pack("!H", ~s & 0xFFFF)


def summed(b):
    return b[:2] + csum(b) + b[4:]


def ip(src, dst, proto, body, ttl=64, ident=0, opts=b""):
    mac = b"\2\0\0\0\0\1\2\0\0\0\0\2"
    if ":" in src:
        return mac + b"\x86\xdd" + struct.pack("!IHBB", 6 << 28, len(body), proto, ttl) + A(src) + A(dst) + body
    h = (
        struct.pack("!BBHHHBBH", 0x45 + len(opts) // 4, 0, 20 + len(opts) + len(body), ident, 0, ttl, proto, 0)
        + A(src)
        + A(dst)
        + opts
    )
    return (mac + b"\x08\0" + h[:10] + csum(h) + h[12:] + body).ljust(60, b"\0")


def udp(data):
    return struct.pack("!HHHH", 7000, 7001, 8 + len(data), 0) + data


def source(addr, flags=4, attribute=b""):
    "An Encoded-Source Address (RFC 7761 4.9.1); encoding type 1 if it has a Join Attribute (RFC 5384)."
    return bytes([1, 1 if attribute else 0, flags, 32]) + A(addr) + attribute


def pim(*groups):
    b = b"\x23\0\0\0\1\0" + A("192.0.2.1") + bytes([0, len(groups), 0, 210])
    for g, joins, prunes in groups:
        b += bytes([1, 0, 0, 32]) + A(g) + struct.pack("!HH", len(joins), len(prunes)) + b"".join(joins + prunes)
    return ip("192.0.2.2", "224.0.0.13", 103, summed(b), ttl=1)


NETWORK = """[sampling]
one_in = 1
[[multicast]]
groups = ["239.1.0.0/16", "232.1.0.0/16", "ff3e::/32"]
receivers = ["b"]
""" + "".join(
    f"""[[site]]
name = "{s}"
prefixes = ["10.{n}.0.0/16", "2001:db8:{n}::/48"]
link_mbps = 1000
[[probe]]
name = "{s}-h1"
site = "{s}"
position = "handoff"
clock = {{ source = "declared", max_error_us = 10 }}
"""
    for n, s in ((1, "a"), (2, "b"))
)


def run(messages, arrives, group="239.1.1.1", seconds=30, sources=None, mbps=1000):
    (
        "messages: (time, frame) at b's tap. arrives(time, source): whether that packet gets to b. Gives the "
        "sums of a>b wan."
    )
    r = random.Random(1)
    a, b = [], list(messages)
    for i in range(-50, (seconds + 8) * 50):
        t = i / 50
        for s, d, near, far in (("10.1.0.5", "10.2.0.5", a, b), ("10.2.0.5", "10.1.0.5", b, a)):
            body = udp(r.randbytes(40))
            near.append((t, ip(s, d, 17, body, 63, i & 0xFFFF)))
            far.append((t + 0.009, ip(s, d, 17, body, 60, i & 0xFFFF)))
    for src in sources or ["2001:db8:1::9" if ":" in group else "10.1.0.9"]:
        for i in range(seconds * 20):
            t = i / 20 + 0.003
            body = udp(r.randbytes(40))
            a.append((t, ip(src, group, 17, body, 63, i)))
            if arrives(t, src):
                b.append((t + 0.009, ip(src, group, 17, body, 60, i)))
    with tempfile.TemporaryDirectory() as d:
        open(d + "/n.toml", "w").write(NETWORK.replace("link_mbps = 1000", f"link_mbps = {mbps}"))
        for name, frames in (("a", a), ("b", b)):
            with open(f"{d}/{name}.pcap", "wb") as f:
                f.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
                for t, x in sorted(frames):
                    us = T0 * 10**6 + round(t * 1e6) + r.randrange(7)
                    f.write(struct.pack("<IIII", us // 10**6, us % 10**6, len(x), len(x)) + x)
        p = subprocess.run(
            [
                "unshare",
                "-n",
                SOJOURN,
                "analyze",
                "--config",
                d + "/n.toml",
                "--capture",
                f"a-h1={d}/a.pcap",
                "--capture",
                f"b-h1={d}/b.pcap",
                "--rows",
                "flow",
                "--format",
                "jsonl",
            ],
            capture_output=True,
            text=True,
            timeout=60,
        )
    if p.returncode:
        raise RuntimeError(p.stderr)
    total, why = Counter(), set()
    for row in map(json.loads, p.stdout.splitlines()):
        if row["segment"] == "wan" and row["flow"]["dst"] == group:
            total.update({k: row[k] for k in ("sent", "delivered", "lost", "unknown")})
            if row["unknown"]:
                why |= {c["reason"] for c in row["unknown_because"]}
    return dict(total), sorted(why)


def igmp3(kind, group, *sources):
    "One group record: 3 is TO_IN, 4 is TO_EX."
    body = b"\x22\0\0\0\0\0\0\1" + struct.pack("!BBH", kind, 0, len(sources)) + A(group) + b"".join(map(A, sources))
    return ip("10.2.0.7", "224.0.0.22", 2, summed(body), 1, 0, b"\x94\4\0\0")
