#!/usr/bin/python3 -B
# bug: assayer-16
"""A firewall in hub h raises the TTL of what it forwards from Red to Blue. The circuits are named, and all clocks are
good to 5 µs. Blue is dead from 8 s to 18 s. --control: the TTL falls. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import FLOW

FIREWALL = "" if CONTROL else "wire " * 5


def case():
    n = Net({"a": ["h"], "b": ["h"], "h": []}, "a-red:r h-red:r h-blue:b b-blue:b", seconds=24)
    send(n, FLOW, lambda t: f"a-red h-red {FIREWALL} h-blue" + " b-blue" * (not 8 < t < 18), 100, even=True)
    send(n, reverse(FLOW), lambda t: "b-blue" + f" h-blue {FIREWALL} h-red a-red" * (not 8 < t < 18), 30)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 2 <= r["time"] - n.t0 < 22])
    red, blue = (sums["a", "b", "leg", tap]["lost"] for tap in ("h-red", "h-blue"))
    return red or blue != 1000, f"Blue dropped 1,000 packets; its leg has {blue} lost, and Red's have {red}"


main(case)
