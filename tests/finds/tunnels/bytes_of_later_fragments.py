#!/usr/bin/python3 -B
# bug: porter-5
"""Packets of 1,500 bytes cross in GRE between two sites' addresses, which is cut in two after wrapping. `bytes`
counts the second half twice.
--control: the tunnel's packets are not cut. --live: a cluster."""
from rig.two_sites import CONTROL, Net, ip, main, udp


def body():
    n, wire = Net(seconds=8), 0
    for k, t in enumerate(n.times(100)):
        (inner,) = udp("10.1.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(1472), ident=k)
        pieces = ip("10.1.9.1", "10.2.9.1", 47, b"\0\0\x08\0" + inner, ident=k, mtu=9000 if CONTROL else 820)
        wire += sum(map(len, pieces))
        n.see("a-h1", t, pieces)
        n.see("b-h1", t + 0.01, pieces)
    got = sum(r["bytes"] or 0 for r in n.rows() if r["segment"] == "wan" and r["src_site"] == "a" and not r.get("flow"))
    assert got
    return got > wire, f"the packets have {1500 * (k + 1)} bytes, or {wire} with all their wrapping; rows say {got}"


main(body)
