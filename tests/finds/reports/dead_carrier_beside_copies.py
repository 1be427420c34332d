#!/usr/bin/python3 -B
# bug: assayer-1
"""Every packet goes over both Red and Blue, in both directions. Red is dead for 20 s, and its report says that it was
100% available, and `met`. --control: nothing is copied to Blue. --rate=N sets the packets a second."""
import sys

from rig.branching_journeys import CONTROL, Net, main, reverse, send, table

FLOW = ("10.1.0.5", "10.2.0.5", 3000, 5000)
RATE = next((int(word[7:]) for word in sys.argv if word.startswith("--rate=")), 100)


def case():
    sla = "[[sla]]\nmin_availability_percent = 99\n"
    n = Net({"a": [], "b": []}, "a-red a-blue b-red b-blue", seconds=60, one_in=16, more=sla)
    n.ms["a-blue", "b-blue"] = n.ms["b-blue", "a-blue"] = 30
    for flow, near, far in (FLOW, "a", "b"), (reverse(FLOW), "b", "a"):
        blue = "" if CONTROL else f", {near}-blue {far}-blue"
        send(n, flow, lambda t: f"{near}-red" + f" {far}-red" * (not 20 < t < 40) + blue, RATE)
    table(n.replay())
    n.incidents()
    red = next(line for line in n.report() if line["src_site"] == "a" and line["carrier"] == "Red")
    return float(red["availability_low_percent"]) > 70, (
        f"Red was dead for 20 s of 52, and lost {red['lost']} of {red['sent']} samples; its availability is at least "
        f"{red['availability_low_percent']}%, with {red['outages']} outages: {red['outcome']}"
    )


main(case)
