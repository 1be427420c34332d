"""Packets, the wrappings that they travel in, and the capture files that hold them, written from the standards."""

import socket
import struct
from dataclasses import dataclass, replace

MACS = b"\x02aaaaa\x02bbbbb"
ARP = b"\xff" * 6 + b"\x02ccccc\x08\x06" + bytes(46)


@dataclass(frozen=True)
class Packet:
    src: str
    dst: str
    proto: int = 17
    src_port: int = 0
    dst_port: int = 0
    payload: bytes = b""
    seq: int = 0
    ack: int = 0
    flags: int = 0x10
    window: int = 512
    tcp_options: bytes = b""
    ip_id: int = 0
    ip_options: bool = False
    dscp: int = 0
    ecn: int = 0
    ttl: int = 64
    checksum: int | None = None

    def flow(self):
        ports = (self.src_port, self.dst_port) if self.proto in (6, 17, 132) else (0, 0)
        return self.src, self.dst, self.proto, *ports, self.dscp

    @property
    def v6(self):
        return ":" in self.src


def checksum(data):
    return 0xFFFF - (int.from_bytes(data + b"\0" * (len(data) % 2), "big") % 0xFFFF or 0xFFFF)


def addresses(p):
    family = socket.AF_INET6 if p.v6 else socket.AF_INET
    return socket.inet_pton(family, p.src) + socket.inet_pton(family, p.dst)


def transport(p):
    if p.proto == 17:
        head, at = struct.pack("!4H", p.src_port, p.dst_port, 8 + len(p.payload), 0), 6
    elif p.proto == 6:
        words = 5 + len(p.tcp_options) // 4
        head = struct.pack("!2H2I4H", p.src_port, p.dst_port, p.seq, p.ack, words << 12 | p.flags, p.window, 0, 0)
        head, at = head + p.tcp_options, 16
    elif p.proto in (1, 58):
        head, at = struct.pack("!2BHI", 128 if p.v6 else 8, 0, 0, p.seq), 2
    elif p.proto == 132:
        return struct.pack("!2H2I", p.src_port, p.dst_port, p.seq, 0) + p.payload
    else:
        return p.payload
    whole = head + p.payload
    pseudo = b"" if p.proto == 1 else addresses(p) + struct.pack("!2H", p.proto, len(whole))
    total = (checksum(pseudo + whole) or 0xFFFF) if p.checksum is None else p.checksum
    return whole[:at] + struct.pack("!H", total) + whole[at + 2 :]


def ip(p, body=None, fragment=0):
    """Options, if the packet has any, are edited at every hop."""
    body = transport(p) if body is None else body
    tos, proto = p.dscp << 2 | p.ecn, p.proto
    if p.v6:
        if p.ip_options:
            proto, body = 0, bytes([proto, 0, 0x31, 4]) + bytes([p.ttl] * 4) + body
        return struct.pack("!IH2B", 6 << 28 | tos << 20 | p.ttl * 77, len(body), proto, p.ttl) + addresses(p) + body
    tail = addresses(p) + (b"\7\7\4" + bytes([p.ttl] * 4) + b"\0" if p.ip_options else b"")
    head = struct.pack(
        "!2B3H2B", 0x43 + len(tail) // 4, tos, 12 + len(tail) + len(body), p.ip_id, fragment, p.ttl, proto
    )
    return head + struct.pack("!H", checksum(head + tail)) + tail + body


def fragments(p, size):
    """Datagrams of at most `size` bytes of payload each, a multiple of 8."""
    whole = transport(p)
    if len(whole) <= size:
        return [ip(p)]
    pieces = [(at, at + size < len(whole), whole[at : at + size]) for at in range(0, len(whole), size)]
    if not p.v6:
        return [ip(p, piece, more << 13 | at // 8) for at, more, piece in pieces]
    outer = replace(p, proto=44)
    return [ip(outer, struct.pack("!2BHI", p.proto, 0, at | more, p.ip_id) + piece) for at, more, piece in pieces]


def by_family(datagram, v4, v6):
    return v6 if datagram[0] >> 4 == 6 else v4


def ethertype(datagram):
    return by_family(datagram, b"\x08\x00", b"\x86\xdd")


def ethernet(datagram, tags=b""):
    return (MACS + tags + ethertype(datagram) + datagram).ljust(60, b"\xee")


def plain(p):
    return [ethernet(ip(p))]


def pppoe(datagram):
    head = struct.pack("!4H", 0x8864, 0x1100, 7, len(datagram) + 2)
    return MACS + head + by_family(datagram, b"\0\x21", b"\0\x57") + datagram


LABELS = MACS + b"\x88\x47" + b"\0\x10\0\x3f" + b"\0\x21\x01\x3f"

# From a datagram to an Ethernet frame.
FRAMINGS = {
    "ethernet": ethernet,
    "vlan": lambda d: ethernet(d, b"\x81\0\xe0\5"),
    "qinq": lambda d: ethernet(d, b"\x88\xa8\0\5\x81\0\0\7"),
    "old qinq": lambda d: ethernet(d, b"\x91\0\0\5\x81\0\0\7"),
    "fcs": lambda d: ethernet(d) + b"FCS!",
    "trailer": lambda d: ethernet(d) + bytes(range(16)),
    "mpls": lambda d: LABELS + d,
    "pseudowire": lambda d: LABELS + ethernet(d),
    "pseudowire with control word": lambda d: LABELS + bytes(4) + ethernet(d),
    "pppoe": pppoe,
}


def carried(ends, proto, body, port=0):
    return ip(Packet(*ends, proto, src_port=50000 + len(body) % 99, dst_port=port, payload=body, ip_id=len(body)))


def srv6(datagram, _):
    routing = bytes([by_family(datagram, 4, 41), 4, 4, 1, 1, 0, 0, 0]) + b"\x20\x01\x0d\xb8" * 8
    return carried(("2001:db8::1", "2001:db8::2"), 43, routing + datagram)


# From a datagram and the tunnel's two addresses to the outer datagram.
TUNNELS = {
    "ip in ip": lambda d, ends: carried(ends, by_family(d, 4, 41), d),
    "gre": lambda d, ends: carried(ends, 47, b"\0\0" + ethertype(d) + d),
    "gre with key": lambda d, ends: carried(ends, 47, b"\xb0\0" + ethertype(d) + bytes(range(12)) + d),
    "gretap": lambda d, ends: carried(ends, 47, b"\0\0\x65\x58" + ethernet(d)),
    "vxlan": lambda d, ends: carried(ends, 17, b"\x08\0\0\0\0\0\1\0" + ethernet(d), 4789),
    "geneve": lambda d, ends: carried(ends, 17, b"\2\0\x65\x58\0\0\1\0" + b"\1\2\3\1abcd" + ethernet(d), 6081),
    "gtp": lambda d, ends: carried(ends, 17, struct.pack("!2BHI", 0x30, 255, len(d), 9) + d, 2152),
    "mpls in udp": lambda d, ends: carried(ends, 17, b"\0\x21\x01\x3f" + d, 6635),
    "erspan 2": lambda d, ends: carried(ends, 47, b"\x10\0\x88\xbe\0\0\0\1\x10\0\0\1\0\0\0\0" + ethernet(d)),
    "erspan 3": lambda d, ends: carried(ends, 47, b"\x10\0\x22\xeb\0\0\0\1\x20\0\0\1" + bytes(8) + ethernet(d)),
    "srv6": srv6,
}

# A link type's number, and its frame for an untagged Ethernet one.
LINKS = {
    "ethernet": (1, lambda frame: frame),
    "raw": (101, lambda frame: frame[14:]),
    "cooked": (113, lambda frame: b"\0\0\0\1\0\6" + bytes(8) + frame[12:]),
    "cooked 2": (276, lambda frame: frame[12:14] + b"\0\0\0\0\0\2\0\1\0\6" + bytes(8) + frame[14:]),
    "hdlc": (104, lambda frame: b"\x0f\0" + frame[12:]),
}


@dataclass
class CaptureFormat:
    pcapng: bool = False
    order: str = "<"
    tick_ns: int = 1
    link: str = "ethernet"
    snap: int = 65535

    def block(self, kind, body):
        body += bytes(-len(body) % 4)
        size = struct.pack(self.order + "I", len(body) + 12)
        return struct.pack(self.order + "I", kind) + size + body + size

    def header(self):
        link, in_ns = LINKS[self.link][0], self.tick_ns == 1
        if not self.pcapng:
            return struct.pack(self.order + "I2H4I", 0xA1B23C4D if in_ns else 0xA1B2C3D4, 2, 4, 0, 0, self.snap, link)
        section = self.block(0x0A0D0D0A, struct.pack(self.order + "I2Hq", 0x1A2B3C4D, 1, 0, -1))
        return section + self.block(
            1, struct.pack(self.order + "2HI2HB7x", link, 0, self.snap, 9, 1, 9 if in_ns else 6)
        )

    def record(self, stamp, frame, dropped=0):
        """Only pcapng can say how many frames were `dropped` before this one."""
        frame = LINKS[self.link][1](frame)
        kept, ticks = frame[: self.snap], stamp // self.tick_ns
        if not self.pcapng:
            return struct.pack(self.order + "4I", *divmod(ticks, 10**9 // self.tick_ns), len(kept), len(frame)) + kept
        body = struct.pack(self.order + "5I", 0, *divmod(ticks, 2**32), len(kept), len(frame)) + kept
        options = bytes(-len(body) % 4) + struct.pack(self.order + "2HQ4x", 4, 8, dropped) if dropped else b""
        return self.block(6, body + options)
