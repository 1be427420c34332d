#!/usr/bin/python3 -B
# bug: miller-5
"""A flow leaves with a TTL of 15, and arrives with 12 for 8 s. Then the WAN drops it for 16 s, while others still
cross in 3 hops. Two thirds of the outage are `ttl_expired`. --control: a TTL of 32. --live: a cluster."""
from rig.fragments_and_esp import rig


def body():
    n, ttl, lost = rig.Net(seconds=30), 32 if rig.CONTROL else 15, 0
    n.background("b-h1 a-h1")
    n.background("a-h1 b-h1", hops=3)
    for k, t in enumerate(n.times(100)):
        flow = "10.1.0.1", "10.2.7.1", 4000, 7000, n.random.randbytes(80)
        n.see("a-h1", t, rig.udp(*flow, ident=k, ttl=ttl))
        if 8 < t < 24:
            lost += 1
        else:
            n.see("b-h1", t + 0.01, rig.udp(*flow, ident=k, ttl=ttl - 3))
    got = rig.total(n.rows())
    assert got["delivered"] > 3000
    return got["lost"] < 0.99 * lost, f"{lost} were lost; wan says {got}"


rig.main(body)
