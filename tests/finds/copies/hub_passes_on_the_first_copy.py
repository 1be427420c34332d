#!/usr/bin/python3 -B
# bug: assayer-14
"""a sends each packet to hub h over both Red and Blue, and the hub passes the first copy on to b. Nothing fails.
--both: it passes both on. --control: a uses Red alone. --live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import FLOW


def case():
    probes = "a-red:r h-red:r a-blue:b h-blue:b h-green:g b-green:g"
    n = Net({"a": ["h"], "b": ["h"], "h": []}, probes, seconds=20)
    n.ms["a-blue", "h-blue"] = 30
    blue = "" if CONTROL else ", a-blue h-blue" + " h-green b-green" * ("--both" in sys.argv)
    send(n, FLOW, "a-red h-red h-green b-green" + blue, 100, even=True)
    send(n, reverse(FLOW), "b-green h-green h-red a-red", 50)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 2 <= r["time"] - n.t0 < 18])
    legs = {tap: sums["a", "b", "leg", tap] for tap in ("a-red", "h-green")}
    return any(leg["delivered"] < 1590 for leg in legs.values()), "each leg delivered 1,600 packets; " + "; ".join(
        f"{tap} has {leg['sent']} sent and {leg['delivered']} delivered" for tap, leg in legs.items()
    )


main(case)
