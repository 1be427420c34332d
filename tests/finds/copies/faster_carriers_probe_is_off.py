#!/usr/bin/python3 -B
# bug: thatcher-6, slow
"""Every packet takes Red, in 10 ms, and Blue, in 40 ms, and both copies pass the far edge. While Red's far probe is
off, `ingress` loses them all. --control: Blue's far probe is off instead. --live: a cluster."""
from rig.flapping_taps import CONTROL, copied_feed, main, stop, total, two_circuits


def body():
    n = two_circuits("b-e1", seconds=16)
    copied_feed(n)
    stop(n, "b-h1" if CONTROL else "b-h2")
    got = total(n.rows(), "ingress")
    assert got["sent"] > 1500
    return got["lost"], f"every copy arrived; ingress says {got}"


main(body)
