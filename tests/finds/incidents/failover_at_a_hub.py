#!/usr/bin/python3 -B
# bug: hubs-13
"""A hub moves all of north's traffic for ops from Blue to Green for 30 s. No `moved` incident is listed.
--control: the traffic is the hub's own."""
from rig.routed_wan import CONTROL, Wan, contracts, main, show_incidents, show_report


def body():
    w = Wan(
        {"north": ["hub"], "hub": [], "ops": []},
        "north-edge north-red:r hub-red:r hub-edge hub-blue:b hub-green:g ops-blue:b ops-green:g ops-edge",
        contracts("Blue"),
        seconds=70,
    )
    source, way = ("10.2.0.10", "hub-edge") if CONTROL else ("10.1.0.10", "north-edge north-red hub-red")
    way += " hub-blue ops-blue ops-edge"
    w.flow(source, "10.3.0.10", 100, lambda t: w.chain(way.replace("blue", "green") if 20 < t < 50 else way))
    w.replay()
    show_incidents(incidents := w.incidents())
    show_report(report := w.report("--carrier", "Blue"))
    moves, low = [i for i in incidents if i["kind"] == "moved" and i["carrier"] == "Blue"], float(
        report[-1]["availability_low_percent"]
    )
    return (
        not moves or low > 70,
        f"all traffic left Blue for 30 s of 70; there are {len(moves)} moved incidents, and Blue is "
        f"{report[-1]['outcome']}, at least {low:.0f}% available",
    )


main(body)
