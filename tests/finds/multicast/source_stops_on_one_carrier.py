#!/usr/bin/python3 -B
# bug: hubs-1
"""A source's router stops sending a group on south's carrier, Red. The copy that Blue takes to ops is called lost,
on Blue.
--control: the router goes on sending it, and Red drops it."""
from rig.routed_wan import CONTROL, Wan, contracts, first, main, multicast, pim, show_incidents, show_report, total


def body():
    w = Wan(
        {"north": [], "south": [], "ops": []},
        "north-edge north-red:r north-blue:b south-red:r south-blue:b south-edge ops-red:r ops-blue:b ops-edge",
        multicast("south", "ops") + contracts("Red", "Blue"),
    )
    ops, south = "north-edge north-blue ops-blue ops-edge", "north-edge north-red south-red south-edge"
    for host, way in (
        ("10.3.0.10", ops),
        ("10.3.0.10", ops.replace("blue", "red")),
        ("10.2.0.10", south),
        ("10.2.0.10", south.replace("red", "blue")),
    ):
        w.both_ways("10.1.0.10", host, 50, way)
    for t in -1, 29:
        for probe in "south-red", "north-red":
            w.see(probe, t, pim("172.16.1.2", "172.16.1.1", "239.1.1.1", "10.1.0.10", True))
        for probe in "ops-blue", "north-blue":
            w.see(probe, t, pim("172.16.2.3", "172.16.2.1", "239.1.1.1", "10.1.0.10", True))
    seen = w.flow(
        "10.1.0.10",
        "239.1.1.1",
        100,
        lambda t: w.tree(ops, first(2 if CONTROL else 1, south) if 20 < t < 40 else south),
    )
    rows = w.replay()
    show_incidents(w.incidents())
    show_report(report := w.report("--carrier", "Blue"))
    missing, whole = seen["north-edge"] - seen["south-edge"], total(rows, dst_site="south", segment="end_to_end")
    blue = total(rows, from_="north-blue", segment="wan")["lost"]
    return (
        blue > 0 or report[-1]["outcome"] == "breached" or whole["lost"] < 0.9 * missing,
        f"south, joined over Red, missed {missing} (end_to_end lost {whole['lost']}); Blue dropped 0, its "
        f"rows have {blue} lost, its report is {report[-1]['outcome']}, "
        f"Red's is {w.report('--carrier', 'Red')[-1]['outcome']}",
    )


main(body)
