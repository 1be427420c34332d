"""Probes that come to different levels, on top of live_cluster.py."""

import os
import signal
import socket
import struct
import time

from rig import live_cluster as upkeep


def ip(proto, src, dst, body, ident, ttl=64):
    header = struct.pack("!BBH2sHBBH", 0x45, 0, 20 + len(body), ident, 0, ttl, proto, 0)
    return header + socket.inet_aton(src) + socket.inet_aton(dst) + body


class Errors(upkeep.Flow):
    """One in `share` of its packets, or none for 0, is an ICMP "port unreachable". The others are UDP. All arrive."""

    def __init__(self, like, rate, share=1, in_gre=False):
        host = "1" if in_gre else "0"
        super().__init__(*like.path, like.src + host, like.dst + host, 9000, like.hops, rate)
        self.share, self.in_gre = share, in_gre

    def frame(self, noise, index):
        src, dst = ("192.168.1.1", "192.168.2.1") if self.in_gre else (self.src, self.dst)
        quote = ip(17, dst, src, noise[:2] + struct.pack("!HH", 53, 40) + noise[2:4] + noise, noise[4:6])
        proto, body = 1, b"\3\3" + noise[6:8] + bytes(4) + quote
        if not self.share or noise[7] % self.share:
            proto, body = 17, struct.pack("!HHHH", 5000, 6000, 40, 0) + noise * 2
        if self.in_gre:
            proto, body = 47, b"\0\0\x08\0" + ip(proto, src, dst, body, noise[12:14])
        return ip(proto, self.src, self.dst, body, noise[14:], 64 - index)


def upgrade(rig, *names):
    for name in names:
        rig.stop(name, how=signal.SIGTERM)
        rig.start(name, binary=upkeep.SOJOURN)
        upkeep.wait_for(lambda: name not in rig.members or rig.ready(name), 60, name)


def upgraded(folder, file, flows, left=()):
    """A cluster that 0.7.0 founded, with all but the probes `left` on this release, and still at level 1."""
    rig = upkeep.Rig(folder, file, flows, binary=os.environ["RELEASE_0_7"])
    rig.start(*rig.etcd, *rig.members)
    upkeep.wait_for(rig.ready, 90, "the collectors")
    upgrade(rig, *rig.members)
    rig.start(*left)
    rig.binary = upkeep.SOJOURN
    rig.start(*(name for name in rig.probes() if name not in left))
    upkeep.wait_for(lambda: rig.final(segment="wan", start=int(time.time()) - 4)[0], 60, "the first rows")
    return rig


def totals(rig, start, end, **filters):
    upkeep.wait_for(lambda: rig.get("status")["oldest_unfinished"] >= end, end - time.time() + 60, "final rows")
    rows = rig.final("flows", start=start, end=end, segment="wan", **filters)[0]
    sums = {field: sum(row[field] for row in rows) for field in ("sent", "delivered", "lost", "unknown")}
    return sums | {"why": sorted({because["reason"] for row in rows for because in row["unknown_because"]})}
