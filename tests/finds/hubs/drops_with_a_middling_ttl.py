#!/usr/bin/python3 -B
# bug: mason-6
"""A host whose packets leave with a TTL of 30 asks a server from a new port each time, over four hops. The requests
arrive for 10 s and are then dropped. Most of those are `ttl_expired`. --control: a TTL of 64."""
from rig.steady_lanes import CONTROL, Net, carry, main, steady, to_b


def body():
    n, dropped, ttl = Net(seconds=30), 0, 64 if CONTROL else 30
    steady(n, "a-h1 b-h1", 100)
    n.background("b-h1 a-h1", pps=50)
    for k, t in enumerate(n.times(20)):
        packet = "10.1.0.20", "10.2.0.20", 30000 + k, 53, n.random.randbytes(64)
        carry(n, t, "a-h1", *packet, ident=k, ttl=ttl)
        carry(n, t + 0.01, "b-h1" * (t < 10), *packet, ident=k, ttl=ttl - 4)
        dropped += t >= 10
    got = to_b(n)
    return got["lost"] < 0.99 * dropped, f"{dropped} were dropped; wan says {got}"


main(body)
