#!/usr/bin/python3 -B
# bug: assayer-17
"""Every packet goes over both Red and Blue, and Red drops every tenth. From 5 s on, Blue's copies wait 50 ms in the
source's router before they pass the tap. --answers: b answers over both carriers.
--control: they wait 5 ms. --live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import FLOW


def case():
    n = Net({"a": [], "b": []}, "a-edge a-red:r a-blue:b b-red:r b-blue:b", seconds=24)
    n.ms["a-blue", "b-blue"] = n.ms["b-blue", "a-blue"] = 30
    n.ms["a-edge", "a-blue"] = lambda t: 0.04 if t < 5 else 5 if CONTROL else 50
    send(n, FLOW, lambda t: "a-edge a-blue b-blue, a-edge a-red" + " b-red" * (int(100 * t) % 10 != 5), 100, even=True)
    if "--answers" in sys.argv:
        send(n, reverse(FLOW), "b-red a-red a-edge, b-blue a-blue", 50)
    rows = [r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 12 <= r["time"] - n.t0 < 22]
    sums = table(rows)
    red, blue = sums["a", "b", "wan", "a-red"], sums["a", "b", "wan", "a-blue"]
    return red["lost"] != 100 or blue["sent"] < 990, (
        f"each carrier took 1,000 packets, and Red dropped 100; Red has {red['delivered']} delivered and "
        f"{red['lost']} lost, and Blue {blue['sent']} sent"
    )


main(case)
