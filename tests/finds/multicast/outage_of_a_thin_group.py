#!/usr/bin/python3 -B
# bug: hubs-12
"""At the default rate of 1 in 16, Red drops a group of 5 packets a second on its way to south. Blue, which takes it
to ops, gets a suspected outage too.
--control: every packet is sampled."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, show_incidents


def body():
    w = Wan(
        {"north": [], "south": [], "ops": []},
        "north-edge north-red:r north-blue:b south-red:r south-blue:b ops-red:r ops-blue:b",
        multicast("south", "ops") + contracts("Red", "Blue"),
        one_in=1 if CONTROL else 16,
        seconds=120,
    )
    ops, south = "north-edge north-blue ops-blue", "north-edge north-red south-red"
    w.both_ways("10.1.0.10", "10.3.0.10", 50, ops)
    w.flow("10.1.0.10", "239.1.1.1", 5, lambda t: w.tree(ops, first(2, south) if 30 < t < 90 else south))
    w.replay()
    show_incidents(incidents := w.incidents())
    red, blue = ([i for i in incidents if i["carrier"] == carrier] for carrier in ("Red", "Blue"))
    report = w.report("--carrier", "Blue")[-1]
    return (
        blue or not red or int(report["suspect_seconds"] or 0) > 0,
        f"only Red was down; Red has {len(red)} incidents and Blue {len(blue)}; Blue's report is "
        f"{report['outcome']}, with {report['suspect_seconds']} suspect seconds",
    )


main(body)
