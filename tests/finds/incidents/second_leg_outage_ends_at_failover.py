#!/usr/bin/python3 -B
# bug: assayer-7, slow
"""Red's second leg, from hub h to b, dies at 17 s. At 20 s the traffic fails over to Blue through hub g, and at 50 s it
comes back. The outage is listed until then. --control: it is Red's first leg that dies."""
from rig.branching_journeys import CONTROL, main, send
from rig.two_hubs import BLUE, FLOW, RED, back, two_hubs


def case():
    n = two_hubs(named=True, seconds=60, answers=back(BLUE))
    cut = "a-red" if CONTROL else "a-red h-red1 h-red2"
    send(n, FLOW, lambda t: cut if 17 < t < 20 else BLUE if 20 < t < 50 else RED, 100)
    n.replay()
    for row in n.lines("paths", "--step", "1m", "--segment", "leg", "--src-site", "a"):
        print(" ", row["from"], row.get("availability"))
    lengths = [one["end"] - one["start"] for one in n.incidents() if one["kind"] == "outage"]
    return max(lengths) > 6, f"packets were lost for 3 s, and the outage is listed as {max(lengths)} s"


main(case)
