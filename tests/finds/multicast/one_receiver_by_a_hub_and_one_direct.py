#!/usr/bin/python3 -B
# bug: hubs-19
"""A group goes to ops through a hub (Red, then Blue), and to south directly (Green). All circuits are named. Green
drops a fifth for 20 s. Half of ops' packets are in a leg from north-green to hub-red, and Green's loss is no single
carrier's. --control: each receiver has a group of its own."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, show, show_incidents, total


def body():
    tables = (
        multicast("ops") + '[[multicast]]\ngroups = ["239.2.0.0/16"]\nreceivers = ["south"]\n'
        if CONTROL
        else multicast("ops", "south")
    )
    w = Wan(
        {"north": ["hub"], "hub": [], "ops": [], "south": []},
        "north-edge north-red:r hub-red:r hub-blue:b ops-blue:b ops-edge north-green:g south-green:g",
        tables + contracts("Red", "Blue", "Green"),
    )
    ops, south = "north-edge north-red hub-red hub-blue ops-blue ops-edge", "north-edge north-green south-green"
    w.both_ways("10.1.0.10", "10.3.0.10", 50, ops)
    w.both_ways("10.1.0.10", "10.4.0.10", 50, south)

    def lossy(t):
        return first(2, south) if 20 < t < 40 and w.random.random() < 0.2 else south

    if CONTROL:
        w.flow("10.1.0.10", "239.1.1.1", 100, lambda t: w.chain(ops))
        seen = w.flow("10.1.0.10", "239.2.1.1", 100, lambda t: w.chain(lossy(t)))
    else:
        seen = w.flow("10.1.0.10", "239.1.1.1", 100, lambda t: w.tree(ops, lossy(t)))
    rows = w.replay()
    show([r for r in rows if r["segment"] == "leg"])
    show_incidents(w.incidents())
    warnings = [line for line in w.sj("status").splitlines() if "though their circuits" in line]
    astray, green = (
        total(rows, segment="leg", dst_site="ops", from_="north-green")["sent"],
        w.report("--carrier", "Green")[-1],
    )
    return (
        astray > 0 or warnings or green["outcome"] != "breached",
        f"{astray} of ops' {seen['ops-edge']} packets are in a leg from north-green; Green dropped "
        f"{seen['north-green'] - seen['south-green']}, and its report is "
        f"{green['outcome']} with {green['lost']} lost; {len(warnings)} warnings about a right file",
    )


main(body)
