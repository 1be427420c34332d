#!/usr/bin/python3 -B
# bug: chandler-11
"""At 1 in 4, queries to a server cross a NAT whose address is the site's own, and are delivered. From 15 s on all are
dropped, and that loss stays unknown for many seconds. --control: no NAT."""
from rig.two_interfaces import CONTROL, Net, main, total, udp


def body():
    n = Net(seconds=30, one_in=4)
    n.background("a-h1 b-h1", pps=300)
    for k, t in enumerate(n.times(100)):
        query = "10.2.0.53", 20000 + k, 53, n.random.randbytes(48)
        n.see("a-h1", t, udp("10.1.0.11", *query, ident=k + 1))
        if t < 15:
            n.see("b-h1", t + 0.01, udp("10.1.0.11" if CONTROL else "10.1.9.9", *query, ident=k + 1))
    got = total(n.rows(), flow=lambda flow: flow["dst_port"] == 53)
    assert got["lost"] + got["unknown"] > 300
    return got["unknown"] > 0.2 * got["lost"], f"all that is not delivered was dropped; wan says {got}"


main(body)
