#!/usr/bin/python3 -B
# bug: chandler-3
"""A host sends each IPv6 datagram to a server beyond the hub, and 0.3 s later to one at the hub. The first flow is all
that its path has, and the hub drops it from its fourth second on. After 14 s none of it is lost. --busy: other packets
cross, and none is lost after 3 s. --old --live: both leave at once, and the source's probe is of 0.7.0.
--control: the hub's server gets other bytes."""
import os
import sys

from rig.two_interfaces import CONTROL, carry, main, steady, through_hub_c, to_b

OLD = "--old" in sys.argv


def run_the_source_on_the_release(n):
    spawn = n.spawn
    n.spawn = lambda name, program, *more, **keys: spawn(
        name, os.environ["RELEASE_0_7"] if name == "a-h1" else program, *more, **keys
    )


def body():
    n, dropped = through_hub_c(seconds=30), 0
    if OLD:
        run_the_source_on_the_release(n)
    if "--busy" in sys.argv:
        steady(n, "a-h1 c-h1 c-h2 b-h1", 100)
    for t in n.times(50):
        data, dropped = n.random.randbytes(64), dropped + (t > 4)
        carry(n, t, "a-h1 c-h1" if t > 4 else "a-h1 c-h1 c-h2 b-h1", "2001:db8:1::5", "2001:db8:2::5", 7000, 514, data)
        t += 1e-4 if OLD else 0.3
        carry(n, t, "a-h1 c-h1", "2001:db8:1::5", "2001:db8:3::5", 7000, 514, data[::-1] if CONTROL else data)
    got = to_b(n)
    return got["lost"] < 0.99 * dropped, f"{dropped} were dropped; wan says {got}"


main(body)
