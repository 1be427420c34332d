#!/usr/bin/python3 -B
# bug: hubs-9
"""ops moves a group to its other carrier: a PIM join on Green, and 2 ms later a prune on Red. Green drops the
group. No host left, yet all is `left_group`.
--control: the prune comes 2 ms before the join."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, pim, show, show_incidents, total


def body():
    w = Wan(
        {"north": [], "ops": []},
        "north-edge north-red:r north-green:g ops-green:g ops-red:r ops-edge",
        multicast("ops") + contracts("Red", "Green"),
    )
    red, green = "north-edge north-red ops-red ops-edge", "north-edge north-green ops-green ops-edge"
    w.both_ways("10.1.0.10", "10.2.0.10", 50, red)
    w.both_ways("10.1.0.11", "10.2.0.11", 50, green)
    seen = w.flow("10.1.0.10", "239.1.1.1", 100, lambda t: w.chain(red if t < 20 else first(2, green)))
    for side, t in ("ops", 19.988), ("north", 19.998):
        w.see(f"{side}-green", t, pim("172.16.2.2", "172.16.2.1", "239.1.1.1", "10.1.0.10", True))
        w.see(
            f"{side}-red",
            t + (-0.002 if CONTROL else 0.002),
            pim("172.16.1.2", "172.16.1.1", "239.1.1.1", "10.1.0.10", False),
        )
    rows = w.replay()
    show(rows)
    show_incidents(w.incidents())
    got = total(rows, segment="wan", from_="north-green")
    return (
        got["lost"] < 0.8 * seen["north-green"],
        f"Green dropped {seen['north-green']} packets of a group that ops had joined over it; {got['lost']} "
        f"are lost and {got['why left_group']} left_group",
    )


main(body)
