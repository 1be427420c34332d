#!/usr/bin/python3 -B
# bug: sifter-13
"""a sends a flow over Red and Blue, on named circuits, but one packet a second over Red alone. Blue is dead both ways
from 8 s to 28 s. --control: every packet is copied. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table


def way(t):
    is_copied = CONTROL or int(50 * t) % 50 != 25
    return "a-red b-red" + (", a-blue" + " b-blue" * (not 8 < t < 28)) * is_copied


def case():
    n = Net({"a": [], "b": []}, "a-red:1 b-red:1 a-blue:2 b-blue:2", seconds=34)
    n.ms["a-blue", "b-blue"] = n.ms["b-blue", "a-blue"] = 25
    flow = n.host("a"), n.host("b"), 20000, 5000
    send(n, flow, way, 50, even=True)
    send(n, reverse(flow), lambda t: "b-red a-red, b-blue" + " a-blue" * (not 8 < t < 28), 50)
    rows = [r for r in rows_of(n) if not r["flow"] and r["segment"] == "wan"]
    lost = table(rows)["a", "b", "wan", "a-blue"]["lost"]
    return lost < 970, f"{lost} of the about 980 copies that Blue dropped are lost"


main(case)
