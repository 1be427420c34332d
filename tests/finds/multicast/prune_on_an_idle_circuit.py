#!/usr/bin/python3 -B
# bug: hubs-10
"""south prunes a group on Green, which carried nothing else of this path. Once Green has been idle for 3 s the
prune is forgotten, and the group is lost for good, on Red. --control: Green also carries a little unicast."""
from rig.routed_wan import CONTROL, Wan, contracts, main, multicast, pim, show, show_incidents, total


def body():
    w = Wan(
        {"north": [], "south": [], "ops": []},
        "north-edge north-red:r north-green:g south-red:r south-green:g ops-red:r",
        multicast("south", "ops") + contracts("Red", "Green"),
    )
    ops, south = "north-edge north-red ops-red", "north-edge north-green south-green"
    w.both_ways("10.1.0.10", "10.3.0.10", 50, ops)
    w.both_ways("10.1.0.10", "10.2.0.10", 50, "north-edge north-red south-red")
    if CONTROL:
        w.both_ways("10.1.0.11", "10.2.0.11", 10, south)
    seen = w.flow("10.1.0.10", "239.1.1.1", 100, lambda t: w.tree(ops, south if t < 20 else ops))
    for probe, t in ("south-green", 19.99), ("north-green", 20):
        w.see(probe, t, pim("172.16.2.2", "172.16.2.1", "239.1.1.1", "10.1.0.10", False))
    rows = w.replay()
    show(rows)
    show_incidents(w.incidents())
    unwanted, got = seen["north-edge"] - seen["south-green"], total(rows, dst_site="south", segment="end_to_end")
    return (
        total(rows)["lost"] > 0 or got["unknown"] < 0.9 * unwanted,
        f"{unwanted} packets were sent after south's prune; end_to_end has {got['why left_group']} left_group "
        f"and {got['lost']} lost, "
        f"wan {total(rows, segment='wan')['lost']} lost; Red's report is {w.report('--carrier', 'Red')[-1]['outcome']}",
    )


main(body)
