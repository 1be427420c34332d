"""Sites a and c send to one group, which b receives."""
import socket
import struct

from rig.branching_journeys import CONTROL, Net, main, multicast, rows_of, send, table  # noqa: F401
from rig.clocked_wan import checksum

GROUP = "239.1.1.1"
IS_EXCLUDE, TO_INCLUDE, TO_EXCLUDE = 2, 3, 4


def two_senders(is_stopped, seconds=30):
    """a's packets do not cross the WAN while `is_stopped(t)`."""
    n = Net({"a": [], "b": [], "c": []}, "a-red b-red b-edge c-red", more=multicast("b"), seconds=seconds)
    send(n, (n.host("a"), GROUP, 20000, 5000), lambda t: "a-red" + " b-red b-edge" * (not is_stopped(t)), 50, even=True)
    send(n, (n.host("c"), GROUP, 20000, 5000), "c-red b-red b-edge", 50)
    return n


def frame(src, dst, protocol, body):
    ends = socket.inet_aton(src) + socket.inet_aton(dst)
    body = body[:2] + struct.pack("!H", checksum(body)) + body[4:]
    head = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(body), 0, 0x4000, 1, protocol)
    link = b"\1\0\x5e" + ends[5:] + b"\2\0\0\0\0\1\x08\0"
    return link + head + struct.pack("!H", checksum(head + ends)) + ends + body


def igmp(n, t, host, kind, *sites):
    body = bytes.fromhex("22000000 00000001") + struct.pack("!BxH", kind, len(sites))
    body += b"".join(map(socket.inet_aton, [GROUP, *map(n.host, sites)]))
    n.frames["b-edge"].append((t, frame(n.host("b", host), "224.0.0.22", 2, body)))


def pim(n, t, joins, site=None):
    """A join or prune for that site's host, or else for all sources."""
    body = bytes.fromhex("23000000 0100 ac100101 0001 00d2 01000020") + socket.inet_aton(GROUP)
    body += struct.pack("!2H4B", joins, not joins, 1, 0, 4 if site else 7, 32)
    body += socket.inet_aton(n.host(site) if site else "172.16.9.9")
    n.frames["b-red"].append((t, frame("172.16.1.2", "224.0.0.13", 103, body)))


def from_a(n, rows):
    own = [r for r in rows if not r["flow"] and r["src_site"] == "a" and 2 <= r["time"] - n.t0 < n.seconds - 2]
    return table(own)["a", "b", "wan", "a-red"]
