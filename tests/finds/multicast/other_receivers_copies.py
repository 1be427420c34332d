#!/usr/bin/python3 -B
# bug: thatcher-12
"""Site b takes one sender of a group by Blue and another by Red, and c takes both by Red. While b's probe on Blue is
off, c's copies of the first sender are lost on b's path by Red. --control: no probe is off. --live: a cluster."""
from rig.group_on_two_circuits import FIRST, SECOND, at_b, named, network, pim, send
from rig.flapping_taps import CONTROL, main, stop


def body():
    n = network()
    pim(n, "b-h1", -1.5, [named(FIRST)])
    pim(n, "b-h2", -1.5, [named(SECOND)])
    pim(n, "c-h2", -1.5, [named(FIRST), named(SECOND)])
    send(n, FIRST, lambda t: "b-h1 c-h2")
    send(n, SECOND, lambda t: "b-h2 c-h2")
    if not CONTROL:
        stop(n, "b-h1")
    got = at_b(n.rows(), "wan")
    assert got["delivered"] > 1000
    return got["lost"], f"none was dropped; wan says {got}"


main(body)
