#!/usr/bin/python3 -B
# bug: assayer-21, slow
"""A flow of 5 packets a second goes over Red through hub h, at the default sampling, and a busy one over Blue through
hub g. Red's second leg is dead for 20 s. --first: its first leg is. --busy: Red has the busy flow, and Blue the slow.
--control: nothing goes from a to b over Blue."""
import sys

from rig.branching_journeys import CONTROL, main, send
from rig.two_hubs import BLUE, FLOW, RED, back, two_hubs

CUT = "a-red" if "--first" in sys.argv else "a-red h-red1 h-red2"
RED_RATE, BLUE_RATE = (300, 5) if "--busy" in sys.argv else (5, 300)


def case():
    sla = "[[sla]]\nmin_availability_percent = 75\n"
    n = two_hubs(named=True, seconds=60, answers=back(BLUE), one_in=16, more=sla)
    send(n, FLOW, lambda t: CUT if 20 < t < 40 else RED, RED_RATE)
    if not CONTROL:
        send(n, (*FLOW[:3], 6000), BLUE, BLUE_RATE)
    n.replay()
    n.incidents()
    seconds = {
        (row["segment"], row["from"]): row["availability"]
        for row in n.lines("paths", "--step", "1m", "--src-site", "a")
        if row["time"] == n.t0
    }
    print("  wan:", seconds["wan", "a-red"])
    for line in n.report("--carrier", "Red"):
        print(" ", *(line.get(field) for field in ("from", "availability_low_percent", "outcome")))
    leg = seconds["leg", CUT.split()[-1]]
    return leg["available_seconds"] > 42, f"the leg was up for 40 s of 60, and has {leg}"


main(case)
