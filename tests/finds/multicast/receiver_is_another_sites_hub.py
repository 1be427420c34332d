#!/usr/bin/python3 -B
# bug: hubs-22
"""ops takes a group over both carriers at once, and is another site's hub. Red is down for 20 s. Only 4 s of its
loss are in any row.
--control: no site lists ops in `via`."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, show_incidents, total


def body():
    w = Wan(
        {"north": [], "ops": [], "east": [] if CONTROL else ["ops"]},
        "north-edge north-red:a ops-red:a north-blue:b ops-blue:b ops-edge",
        multicast("ops") + contracts("Red", "Blue"),
    )
    red, blue = "north-edge north-red ops-red ops-edge", "north-edge north-blue ops-blue ops-edge"
    w.both_ways("10.1.0.10", "10.2.0.10", 50, blue)
    seen = w.flow("10.1.0.10", "239.1.1.1", 100, lambda t: w.tree(first(2, red) if 20 < t < 40 else red, blue))
    got = total(w.replay(), segment="wan", from_="north-red")
    show_incidents(w.incidents())
    dropped = seen["north-red"] - seen["ops-red"]
    return (
        got["lost"] < 0.9 * dropped,
        f"Red took {seen['north-red']} and dropped {dropped}; its rows have {got['sent']} sent, {got['lost']} "
        f"lost and {got['unknown']} unknown",
    )


main(body)
