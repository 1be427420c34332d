#!/usr/bin/python3 -B
# bug: hubs-4
"""Only the source lists the hub in `via`, as in the example of docs/routes.md. The hub's hosts leave a group that
it still forwards. Its router's next PIM join, which is for ops, turns all that follows into loss. --control: ops
lists the hub too."""
from rig.routed_wan import CONTROL, Wan, main, membership, multicast, pim, show, show_incidents, total


def body():
    w = Wan(
        {"north": ["hub"], "hub": [], "ops": ["hub"] if CONTROL else []},
        "north-edge north-red:r hub-red:r hub-edge hub-blue:b ops-blue:b ops-edge",
        multicast("hub", "ops"),
    )
    ops, hub = "north-edge north-red hub-red hub-blue ops-blue ops-edge", "north-edge north-red hub-red hub-edge"
    w.both_ways("10.1.0.10", "10.3.0.10", 100, ops)
    w.both_ways("10.1.0.10", "10.2.0.10", 100, hub)
    seen = w.flow("10.1.0.10", "239.1.1.1", 100, lambda t: w.tree(ops, hub if t < 22 else ops))
    w.see("hub-edge", 20, membership("10.2.0.10", "239.1.1.1", False))
    for probe, t in ("hub-red", 30), ("north-red", 30.01):
        w.see(probe, t, pim("172.16.1.2", "172.16.1.1", "239.1.1.1", "10.1.0.10", True))
    rows = w.replay()
    show(rows)
    show_incidents(w.incidents())
    unwanted, got = seen["north-edge"] - seen["hub-edge"], total(rows, dst_site="hub", segment="end_to_end")
    return (
        total(rows)["lost"] > 0 or got["unknown"] < 0.9 * unwanted,
        f"{unwanted} packets were sent after the hub's hosts left; {got['why left_group']} are left_group and "
        f"{got['lost']} lost",
    )


main(body)
