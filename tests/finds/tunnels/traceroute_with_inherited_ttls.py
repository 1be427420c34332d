#!/usr/bin/python3 -B
# bug: porter-3
"""A traceroute runs once a second over a WAN of 9 routers that loses nothing. The sites' GRE tunnel inherits TTLs,
as Linux's does by default. Its expired packets are called lost. --firewall: no tunnel, but a firewall before the
far tap sets TTLs to 64. --control: neither. --live: a cluster."""
import sys

from rig.two_sites import CONTROL, Net, ip, main, total, udp


def body():
    n = Net(seconds=10)

    def send(t, ttl, make):
        if CONTROL or "--firewall" in sys.argv:
            near, far = make(ttl), lambda: make(ttl - 9 if CONTROL else 64)
        else:

            def wrap(outer):
                return ip("10.1.9.1", "10.2.9.1", 47, b"\0\0\x08\0" + make(ttl)[0], ttl=outer)

            near, far = wrap(ttl), lambda: wrap(ttl - 9)
        n.see("a-h1", t, near)
        if ttl > 9:
            n.see("b-h1", t + 0.01, far())

    for k, t in enumerate(n.times(100)):
        data = n.random.randbytes(64)
        send(t, 63, lambda ttl: udp("10.1.0.1", "10.2.0.1", 40000, 5000, data, ttl=ttl, ident=k))
    for s in range(10):
        for hop in range(1, 12):
            send(
                s + hop / 20,
                hop,
                lambda ttl: udp("10.1.0.2", "10.2.0.2", 40000 + s, 33434 + hop, bytes(32), ttl=ttl, ident=s * 20 + hop),
            )
    got = total(n.rows())
    assert got["delivered"] > 500
    return got["lost"], f"90 expired and none was lost; wan says {got}"


main(body)
