#!/usr/bin/python3 -B
# bug: mason-2
"""A host sends each IPv6 datagram to a server at the hub and to one beyond it. The hub drops all of the second flow,
and none of it is lost. --control: the hub's server gets other bytes."""
from rig.steady_lanes import CONTROL, carry, main, steady, through_hub_c, to_b


def body():
    n, dropped = through_hub_c(seconds=12), 0
    steady(n, "a-h1 c-h1 c-h2 b-h1", 100)
    for t in n.times(50):
        data, dropped = n.random.randbytes(64), dropped + 1
        carry(n, t, "a-h1 c-h1", "2001:db8:1::5", "2001:db8:2::5", 7000, 514, data)
        carry(n, t + 1e-4, "a-h1 c-h1", "2001:db8:1::5", "2001:db8:3::5", 7000, 514, data[::-1] if CONTROL else data)
    got = to_b(n)
    return got["lost"] < 0.99 * dropped, f"{dropped} were dropped; wan says {got}"


main(body)
