#!/usr/bin/python3 -B
# bug: hubs-8
"""At the default rate of 1 in 16, a receiver is seen to leave a group of 5 packets a second. Its carrier gets
suspected outages from then on.
--control: every packet is sampled."""
from rig.routed_wan import CONTROL, Wan, contracts, main, membership, multicast, pim, show, show_incidents, total


def body():
    w = Wan(
        {"north": [], "south": [], "ops": []},
        "north-edge north-red south-red south-edge ops-red ops-edge",
        multicast("south", "ops") + contracts("Red"),
        one_in=1 if CONTROL else 16,
        seconds=120,
    )
    ops, south = "north-edge north-red ops-red ops-edge", "north-edge north-red south-red south-edge"
    w.both_ways("10.1.0.10", "10.3.0.10", 100, ops)
    w.flow("10.1.0.10", "239.1.1.1", 5, lambda t: w.tree(ops, south if t < 22 else ops))
    w.see("south-edge", 20, membership("10.2.0.10", "239.1.1.1", False))
    w.see("south-red", 22, pim("172.16.2.2", "172.16.2.1", "239.1.1.1", "10.1.0.10", False))
    rows = w.replay()
    show(rows)
    show_incidents(incidents := w.incidents())
    suspect = sum(int(line["suspect_seconds"] or 0) for line in w.report() if line["dst_site"] == "south")
    excused = total(rows, segment="wan")["why left_group"]
    return (
        incidents or suspect > 5 or excused == 0,
        f"nothing was dropped, and {excused} samples are left_group; there are {len(incidents)} incidents, "
        f"and {suspect} suspect seconds on Red's line",
    )


main(body)
