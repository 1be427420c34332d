#!/usr/bin/python3 -B
# bug: thatcher-13
"""Site b takes a group by both Blue and Red. Blue drops a tenth, and Red delivers all. While b's probe on Red is off,
Blue's drops are lost in `end_to_end`. --control: no probe is off. --live: a cluster."""
from rig.group_on_two_circuits import ANY, FIRST, at_b, network, pim, send
from rig.flapping_taps import CONTROL, main, stop


def body():
    n = network()
    for tap in "b-h1", "b-h2", "c-h1":
        pim(n, tap, -1.5, [ANY])
    send(n, FIRST, lambda t: "b-h1 b-h2 c-h1", lambda t, tap: tap == "b-h1" and n.random.random() < 0.1)
    if not CONTROL:
        stop(n, "b-h2")
    got = at_b(n.rows(), "end_to_end")
    assert got["delivered"] > 800
    return got["lost"], f"every packet arrived by Red; end_to_end says {got}"


main(body)
