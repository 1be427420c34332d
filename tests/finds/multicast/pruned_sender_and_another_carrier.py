#!/usr/bin/python3 -B
# bug: thatcher-11
"""Site b takes one sender of a group by Red and another by Blue, and c takes both by Blue. At 7 s, b prunes the first.
What c still gets of it is lost on b's path. --control: b takes both by Blue. --live: a cluster."""
from rig.group_on_two_circuits import FIRST, SECOND, at_b, named, network, pim, send
from rig.flapping_taps import CONTROL, main


def body():
    n = network()
    tap = "b-h1" if CONTROL else "b-h2"
    pim(n, tap, -1.6, [named(FIRST)])
    pim(n, "b-h1", -1.5, [named(SECOND)])
    pim(n, "c-h1", -1.5, [named(FIRST), named(SECOND)])
    pim(n, tap, 6.98, prunes=[named(FIRST)])
    send(n, FIRST, lambda t: f"c-h1 {tap}" if t < 7 else "c-h1")
    send(n, SECOND, lambda t: "c-h1 b-h1")
    rows = n.rows()
    wan, whole = at_b(rows, "wan"), at_b(rows, "end_to_end")
    assert wan["delivered"] > 1000
    return wan["lost"] + whole["lost"], f"none was dropped; wan loses {wan['lost']}, and end_to_end {whole['lost']}"


main(body)
