#!/usr/bin/python3 -B
# bug: sums-3
"""P127: a maintenance window at a hub is not left out of the paths that pass through the hub.

north --Red-- hub --Blue-- ops. Red's circuit to the hub is dead for 80 s, inside a window with carrier = "Red" and
site = "hub". Nothing else is lost. --control names the circuit's other end, site = "north".
"""

from rig.hub_lines import report_after_window
from rig.replayed_cluster import CONTROL, main

SITES = {"north": {"north-red": "Red"}, "hub": {"hub-red": "Red", "hub-blue": "Blue"}, "ops": {"ops-blue": "Blue"}}


def test(rig):
    window = f'carrier = "Red"\nsite = "{"north" if CONTROL else "hub"}"'
    report = report_after_window(rig, SITES, ["hub"], ("north-red", "hub-red"), window)(carrier="Red")
    total = report["total"]
    return total["outcome"] == "breached" or total["lost"] > 0, (
        f"all loss was inside the window; Red's total is {total['outcome']}, with {total['lost']} of "
        f"{total['sent']} lost "
        f"and {report['outage_minutes']} outage minutes"
    )


main(test)
