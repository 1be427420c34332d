#!/usr/bin/python3 -B
# bug: thatcher-20
"""Site b takes a group by Red, and c takes it by Blue. While b's probe on Red is off, c's copies are lost on b's path
by Blue, though b's edge sees every packet arrive. --control: no probe is off. --live: a cluster."""
from rig.group_on_two_circuits import ANY, FIRST, at_b, network, pim, send
from rig.flapping_taps import CONTROL, main, stop


def body():
    n = network(edge="b-e1")
    for tap in "b-h2", "c-h1":
        pim(n, tap, -1.5, [ANY])
    send(n, FIRST, lambda t: "b-h2 c-h1")
    n.frames["b-e1"] += [(t + 1e-4, frame) for t, frame in n.frames["b-h2"] if frame[30] == 239]
    if not CONTROL:
        stop(n, "b-h2")
    rows = n.rows()
    got = at_b(rows, "wan")
    assert at_b(rows, "end_to_end")["delivered"] > 950
    return got["lost"], f"every packet arrived, and b never took Blue; wan says {got}"


main(body)
