#!/usr/bin/python3 -B
# bug: hubs-11
"""A hub sends a group to south over Red, and to ops over Blue. Red is down for 20 s. About half of south's loss
goes on Blue's leg.
--control: ops does not receive the group."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, pim, show, show_incidents, total


def body():
    w = Wan(
        {"north": ["hub"], "south": ["hub"], "ops": ["hub"], "hub": []},
        "north-edge north-amber:n hub-amber:n hub-blue:b hub-red:r south-red:r south-blue:b ops-red:r ops-blue:b",
        multicast("south", *([] if CONTROL else ["ops"])) + contracts("Red", "Blue"),
    )
    ops, south = (
        "north-edge north-amber hub-amber hub-blue ops-blue",
        "north-edge north-amber hub-amber hub-red south-red",
    )
    w.both_ways("10.1.0.10", "10.3.0.10", 50, ops)
    for t in -1, 29:
        w.see("south-red", t, pim("172.16.1.2", "172.16.1.1", "239.1.1.1", "10.1.0.10", True))
    seen = w.flow(
        "10.1.0.10",
        "239.1.1.1",
        100,
        lambda t: w.tree(first(4, south) if 20 < t < 40 else south, first(3 if CONTROL else 5, ops)),
    )
    rows = w.replay()
    show(rows)
    show_incidents(w.incidents())
    dropped, outcome = seen["hub-red"] - seen["south-red"], w.report("--carrier", "Blue")[-1]["outcome"]
    red, blue = (total(rows, segment="leg", from_=probe)["lost"] for probe in ("hub-red", "hub-blue"))
    return (
        blue > 0 or outcome == "breached" or total(rows, segment="wan")["lost"] < 0.9 * dropped,
        f"Red dropped {dropped} and Blue 0; Red's leg has {red} lost and Blue's {blue}; Blue's report is {outcome}",
    )


main(body)
