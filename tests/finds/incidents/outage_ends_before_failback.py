#!/usr/bin/python3 -B
# bug: hubs-16
"""Red is down for 6 s. Traffic fails over after 5 s, and comes back 110 s later. The incident is a sure outage of
115 s on Red.
--control: it comes back after 130 s."""
import json

from rig.routed_wan import CONTROL, Wan, back, contracts, cut_between, main, show_incidents


def body():
    w = Wan(
        {"north": [], "ops": []},
        "north-edge north-red:r north-green:g ops-green:g ops-red:r ops-edge",
        contracts("Red", "Green"),
        seconds=170,
    )
    way, cut, failback = (
        "north-edge north-red ops-red ops-edge",
        cut_between("north-red", "ops-red", 20, 26),
        155 if CONTROL else 135,
    )
    for a, b, probes in ("10.1.0.10", "10.2.0.10", way), ("10.2.0.10", "10.1.0.10", back(way)):
        w.flow(a, b, 50, lambda t: cut(t, w.chain(probes.replace("red", "green") if 25 < t < failback else probes)))
    w.replay()
    show_incidents(incidents := w.incidents())
    lasted = sum(i["end"] - i["start"] for i in incidents if i["kind"] == "outage" and not i["suspected"])
    minutes = json.loads(w.sj("report", *w.period(), "--carrier", "Red", "--format", "json"))["outage_minutes"]
    return (
        not 3 <= lasted <= 10,
        f"Red was down for 6 s, and lost packets for 5; its outage incident lasts {lasted} s, beside "
        f"outage_minutes of {minutes}",
    )


main(body)
