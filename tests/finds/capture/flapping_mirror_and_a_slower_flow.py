#!/usr/bin/python3 -B
# bug: thatcher-3, slow
"""A third of a one-way lane waits 60 ms longer than the rest, in a bulk queue. The far mirror flaps, 0.4 s on and
0.11 s off. Nothing is dropped, and what it misses of the slow flow is lost. --control: all take 10 ms. --live: a
cluster."""
from rig.flapping_taps import CONTROL, Net, datagram, flap, main, total


def body():
    n = Net(seconds=12)
    for k, t in enumerate(n.times(1000)):
        is_slow = k % 3 == 0
        packet = datagram(n, k, k % 3, dscp=0 if is_slow else 46)
        n.see("a-h1", t, packet)
        n.see("b-h1", t + (0.07 if is_slow and not CONTROL else 0.01), packet)
    flap(n, "b-h1", 0.4, 0.11)
    got = total([row for row in n.rows() if row["time"] - n.t0 >= 2])
    assert got["delivered"] > 6000
    return got["lost"], f"every packet arrived; wan says {got}"


main(body)
