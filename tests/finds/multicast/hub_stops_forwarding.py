#!/usr/bin/python3 -B
# bug: hubs-2
"""A hub's router stops forwarding a group for 20 s. Its tap saw every packet come, yet the leg before it has the loss.
--control: the same stream is unicast."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, show, show_incidents, total


def body():
    w = Wan(
        {"north": ["hub"], "hub": [], "ops": ["hub"]},
        "north-edge north-red hub-red1 hub-red2 ops-red ops-edge",
        multicast("ops") + contracts("Red"),
    )
    way = "north-edge north-red hub-red1 hub-red2 ops-red ops-edge"
    w.both_ways("10.1.0.10", "10.3.0.10", 50, way)
    seen = w.flow(
        "10.1.0.10",
        "10.3.0.10" if CONTROL else "239.1.1.1",
        100,
        lambda t: w.chain(first(3, way) if 20 < t < 40 else way),
    )
    rows = w.replay()
    show(rows)
    show_incidents(w.incidents())
    outcome = w.report("--carrier", "Red")[-1]["outcome"]
    dropped, leg, transit = (
        seen["hub-red1"] - seen["hub-red2"],
        total(rows, segment="leg")["lost"],
        total(rows, segment="transit")["lost"],
    )
    return (
        leg > 0 or outcome == "breached" or total(rows, segment="wan")["lost"] < 0.9 * dropped,
        f"the hub dropped {dropped} and Red 0; the transit has {transit} lost, Red's legs {leg}, and Red's "
        f"report is {outcome}",
    )


main(body)
