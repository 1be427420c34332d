#!/usr/bin/python3 -B
# bug: assayer-12
"""Traffic goes from a through hub h and then hub g to b. From 8 s on, g drops it. At 11 s it fails over to a way
through g and then h. Green, a wire between the hubs, drops nothing.
--control: there is no failover. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, rows_of, send, table
from rig.two_hubs import FLOW

FIRST, REST = "a-red h-red h-green wire g-green", "g-pink b-pink"
SECOND = "a-blue g-blue g-green wire h-green h-gold b-gold"


def case():
    taps = dict.fromkeys(f"{FIRST} {REST} {SECOND}".replace("wire", "").split())
    n = Net({"a": ["h", "g"], "b": [], "h": [], "g": []}, " ".join(f"{tap}:{tap[2:]}" for tap in taps), seconds=20)
    send(n, FLOW, lambda t: f"{FIRST} {REST}" if t < 8 else FIRST if t < 11 or CONTROL else SECOND, 100)
    sums = table([row for row in rows_of(n) if not row["flow"] and 2 <= row["time"] - n.t0 < 18])
    lost = sums["a", "b", "leg", "g-green"]["lost"]
    return lost, f"Green dropped nothing, and its leg from g to h has {lost} lost"


main(case)
