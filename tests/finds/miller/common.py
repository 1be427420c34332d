"""The rig of tests/finds/porter, and a few more packets."""
import importlib
import os
import struct
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "porter"))
rig = importlib.import_module("rig")


def piece(packet, begin, end):
    """One fragment of an IPv4 packet."""
    flags = begin // 8 | (end < len(packet) - 20) << 13
    head = packet[:2] + struct.pack("!H", 20 + end - begin) + packet[4:6] + struct.pack("!H", flags) + packet[8:10]
    check = struct.pack("!H", rig.checksum(head + packet[12:20]))
    return head + check + packet[12:20] + packet[20 + begin : 20 + end]


def esp(net, number, src="203.0.113.7", dst="10.2.9.9"):
    return rig.ip(src, dst, 50, struct.pack("!II", 77, number) + net.random.randbytes(120), ident=number)
