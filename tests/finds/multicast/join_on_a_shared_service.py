#!/usr/bin/python3 -B
# bug: hubs-5
"""Three sites share one Ethernet service (E-LAN), so each hand-off sees all PIM messages. south leaves an IPv6
group, and ops overrides the prune with a join, as PIM requires. That join counts as south's. --control: south's tap
does not see ops' join."""
from rig.routed_wan import CONTROL, Wan, first, main, membership, multicast, pim, show, show_incidents, total


def body():
    w = Wan(
        {"north": [], "south": [], "ops": []},
        "north-edge north-red:e south-red:e south-edge ops-red:e ops-edge",
        multicast("south", "ops"),
    )
    ops, south = "north-edge north-red ops-red ops-edge", "north-edge north-red south-red south-edge"
    source, group = "2001:db8:1::10", "ff3e::8000:1"
    w.both_ways(source, "2001:db8:3::10", 100, ops)
    w.both_ways(source, "2001:db8:2::10", 100, south)
    seen = w.flow(source, group, 100, lambda t: w.tree(ops, south if t < 22 else first(3, south)))
    w.see("south-edge", 20, membership("fe80::10", group, False))
    for probe in "north-red", "south-red", "ops-red":
        w.see(probe, 22 + 0.01 * (probe != "south-red"), pim("fe80::2", "fe80::1", group, source, False))
        if not (CONTROL and probe == "south-red"):
            w.see(probe, 23 + 0.01 * (probe != "ops-red"), pim("fe80::3", "fe80::1", group, source, True))
    rows = w.replay()
    show(rows)
    show_incidents(w.incidents())
    unwanted, got = seen["north-edge"] - seen["south-edge"], total(rows, dst_site="south", segment="end_to_end")
    return (
        total(rows)["lost"] > 0 or got["unknown"] < 0.9 * unwanted,
        f"{unwanted} packets were sent after south left; {got['why left_group']} are left_group and {got['lost']} lost",
    )


main(body)
