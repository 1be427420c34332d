#!/usr/bin/python3 -B
# bug: assayer-22
"""A one-way feed goes over Red through hub h, and over Blue through hub g, on named circuits. Red's second leg is dead
from 5 s on. --control: b answers over both carriers. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, main, rows_of, send, table
from rig.two_hubs import BLUE, FLOW, RED, back, two_hubs


def case():
    n = two_hubs(named=True, seconds=30, answers=f"{back(RED)}, {back(BLUE)}" * CONTROL)
    send(n, FLOW, lambda t: f"{BLUE}, a-red h-red1 h-red2" + " b-red" * (t < 5), 100, even=True)
    rows = [r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 15 <= r["time"] - n.t0 < 25]
    leg = table(rows)["a", "b", "leg", "h-red2"]
    return leg["delivered"], f"the leg dropped all of 1,000 packets, and has {leg['delivered']} delivered"


main(case)
