#!/usr/bin/python3 -B
# bug: miller-10
"""As porter-3 --firewall, on a WAN of 22 routers that loses nothing. Probes with a TTL of 20 to 22 are called lost.
--control: the firewall leaves TTLs alone. --live: a cluster."""
from rig.fragments_and_esp import rig


def body():
    n = rig.Net(seconds=10)

    def send(t, ttl, ident, *flow):
        n.see("a-h1", t, rig.udp(*flow, ttl=ttl, ident=ident))
        if ttl > 22:
            n.see("b-h1", t + 0.01, rig.udp(*flow, ttl=ttl - 22 if rig.CONTROL else 64, ident=ident))

    for k, t in enumerate(n.times(100)):
        send(t, 63, k, "10.1.0.1", "10.2.0.1", 40000, 5000, n.random.randbytes(64))
    for s in range(10):
        for hop in range(1, 25):
            send(s + hop / 40, hop, s * 40 + hop, "10.1.0.2", "10.2.0.2", 40000 + s, 33434 + hop, bytes(32))
    got = rig.total(n.rows())
    assert got["delivered"] > 500
    return got["lost"], f"220 expired, and none was lost; wan says {got}"


rig.main(body)
