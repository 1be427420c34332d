#!/usr/bin/python3 -B
# bug: sums-4
"""P127: the window of a carrier between two hubs is not left out of the path's `wan` and `end_to_end` lines.

north --Red-- hub1 --Green-- hub2 --Blue-- ops. Green's circuit is dead for 80 s, inside a window with
carrier = "Green". Nothing else is lost. --control has the outage and the window on Red.
"""

from rig.hub_lines import report_after_window
from rig.replayed_cluster import CONTROL, main

SITES = {
    "north": {"north-red": "Red"},
    "hub1": {"hub1-red": "Red", "hub1-green": "Green"},
    "hub2": {"hub2-green": "Green", "hub2-blue": "Blue"},
    "ops": {"ops-blue": "Blue"},
}


def test(rig):
    leg, carrier = (("north-red", "hub1-red"), "Red") if CONTROL else (("hub1-green", "hub2-green"), "Green")
    read = report_after_window(rig, SITES, ["hub1", "hub2"], leg, f'carrier = "{carrier}"')
    lines = read()["lines"] + read(segment="end_to_end")["lines"]
    wrong = [line for line in lines if line["outcome"] == "breached" or line["lost"] > 0]
    return wrong, (
        f"all loss was inside {carrier}'s window; {len(wrong)} of {len(lines)} lines count it "
        f"({sum(line['lost'] for line in wrong)} lost), and "
        f"{sum(line['outcome'] == 'breached' for line in wrong)} are breached"
    )


main(test)
