#!/usr/bin/python3 -B
# bug: mason-4
"""IPv6 datagrams come to a hub in a tunnel, and its NAT gives them the hub's address. All arrive, and all are lost.
--control: IPv4, with IP IDs."""
from rig.steady_lanes import CONTROL, carry, encrypted, main, through_hub_c, to_b


def body():
    n = through_hub_c(seconds=12)
    a, b, c = (f"10.{site}.0.5" if CONTROL else f"2001:db8:{site}::5" for site in (1, 2, 3))
    for k, t in enumerate(n.times(100), 1):
        data = n.random.randbytes(64)
        carry(n, t, "a-h1", a, b, 20000, 514, data, ident=k)
        n.see("c-h1", t + 0.005, encrypted(n, "203.0.113.1", "203.0.113.2"))
        carry(n, t + 0.011, "c-h2 b-h1", c, b, 29000, 514, data, ident=k, ttl=62)
    got = to_b(n)
    assert got["sent"] > 1000
    return got["lost"], f"none was dropped; wan says {got}"


main(body)
