#!/usr/bin/python3 -B
# bug: hubs-7
"""A source has one named circuit to each receiver, both from Red. A group's packets are counted on either circuit,
at random.
--control: the second circuit is from Blue."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, show, show_incidents, total


def body():
    second, far = ("hub-blue", "ops-blue") if CONTROL else ("hub-red2", "ops-red")
    w = Wan(
        {"hub": [], "south": [], "ops": []},
        f"hub-edge hub-red1:a south-red:a south-edge {second}:b {far}:b ops-edge",
        multicast("south", "ops") + contracts("Red"),
    )
    ops, south = f"hub-edge {second} {far} ops-edge", "hub-edge hub-red1 south-red south-edge"
    w.both_ways("10.1.0.10", "10.3.0.10", 50, ops)
    w.both_ways("10.1.0.10", "10.2.0.10", 50, south)
    seen = w.flow("10.1.0.10", "239.1.1.1", 100, lambda t: w.tree(ops, first(2, south) if 20 < t < 40 else south))
    rows = w.replay()
    show([r for r in rows if r["segment"] == "wan"])
    show_incidents(w.incidents())
    warnings = [line for line in w.sj("status").splitlines() if "though their circuits" in line]
    print(*warnings, sep="\n")
    dropped = seen["hub-red1"] - seen["south-red"]
    own, other = (total(rows, segment="wan", dst_site="south", from_=probe) for probe in ("hub-red1", second))
    astray = other["sent"] + total(rows, segment="wan", dst_site="ops", from_="hub-red1")["sent"]
    return (
        astray > 0 or warnings or own["lost"] < 0.9 * dropped,
        f"circuit a dropped {dropped} and b 0; rows have {own['lost']} lost on a and {other['lost']} on b; "
        f"{astray} packets are on a circuit that "
        f"does not lead to their receiver; {len(warnings)} warnings about a right file",
    )


main(body)
