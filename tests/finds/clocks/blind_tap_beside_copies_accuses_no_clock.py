#!/usr/bin/python3 -B
# bug: assayer-20
"""Every packet goes over both Red (10 ms) and Blue (100 ms), and b's router passes only the first copy to the edge.
b's tap on Red sees nothing from 8 s to 18 s. All clocks are right. --control: the tap stays healthy."""
from rig.branching_journeys import CONTROL, Net, main, reverse, send, table
from rig.two_hubs import FLOW

OTHER = ("10.3.0.5", "10.2.0.5", 3000, 5000)


def case():
    n = Net({"a": [], "b": [], "c": []}, "a-red a-blue b-red b-blue b-edge c-blue", seconds=24)
    n.ms["a-blue", "b-blue"] = n.ms["b-blue", "a-blue"] = 100
    send(n, FLOW, "a-blue b-blue, a-red b-red b-edge", 100, even=True)
    send(n, reverse(FLOW), "b-edge b-red a-red, b-edge b-blue a-blue", 20)
    send(n, OTHER, "c-blue b-blue b-edge", 10)
    send(n, reverse(OTHER), "b-edge b-blue c-blue", 10)
    if not CONTROL:
        n.frames["b-red"] = [one for one in n.frames["b-red"] if not 8 < one[0] < 18]
    table([row for row in n.analyze() if 2 <= row["time"] - n.t0 < 22])
    accusations = [line for line in n.warnings.splitlines() if "sooner than they can" in line]
    return accusations, f"all clocks are right; warnings about them: {accusations}"


main(case)
