#!/usr/bin/python3 -B
# bug: surveyor-1
"""Sites a and b talk in a GRE tunnel, which hub h routes back out by its only hand-off. So the outer TTL falls there,
and the inner one does not. The link from h to b is dead from 8 s to 20 s. --scattered: the link from a to h loses 5%
instead. --control: no tunnel. --live uses probes and collectors."""
import struct
import sys

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table, udp
from rig.clocked_wan import checksum

FLOW = "10.1.0.10", "10.2.0.10", 40000, 7000
SCATTERED = "--scattered" in sys.argv


def in_gre(src, dst, sport, dport, data, ttl, ident):
    inner = udp(src, dst, sport, dport, data, 63, ident)
    ends = inner[26:28] + b"\xff\1" + inner[30:32] + b"\xff\1"
    head = struct.pack("!BBHHHBBH", 0x45, 0, len(inner) + 10, ident & 0xFFFF, 0, ttl, 47, 0) + ends
    return inner[:14] + head[:10] + struct.pack("!H", checksum(head)) + ends + b"\0\0\x08\0" + inner[14:]


def case():
    n = Net({"a": ["h"], "b": ["h"], "h": []}, "a-blue h-blue b-blue", seconds=24)
    make = udp if CONTROL else in_gre

    def forth(t):
        if SCATTERED:
            return "a-blue" + " h-blue h-blue b-blue" * (n.random.random() > 0.05)
        return "a-blue h-blue h-blue" + " b-blue" * (not 8 < t < 20)

    send(n, FLOW, forth, 100, even=True, make=make)
    send(n, reverse(FLOW), "b-blue h-blue h-blue a-blue", 30, make=make)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a"])
    lost = sums["a", "b", "wan", "a-blue"]["lost"]
    assert lost > 50
    leg = sums["a", "b", "leg", "a-blue" if SCATTERED else "h-blue"]["lost"]
    inside = sums["a", "b", "transit", "h-blue"]["lost"]
    return inside or leg != lost, f"one leg dropped {lost}; it has {leg} lost, and the hub's transit {inside}"


main(case)
