#!/usr/bin/python3 -B
# bug: delays-5
"""North reaches ops through a hub: 10 ms on Red, then 30 ms on Blue. For 20 s it goes direct on Red, in 25 ms, so
the path gets faster. An incident says that Red added 14 ms from north to ops.
--control: the direct route leaves by a hand-off of its own."""
import json

from rig.clocked_wan import CONTROL, Net, main, timed


def body():
    direct = "north-red2" if CONTROL else "north-red"
    n = Net(
        {"north": ["hub"], "hub": [], "ops": []},
        "north-red2 " * CONTROL + "north-red hub-red hub-blue ops-blue ops-red",
        seconds=110,  # A short cut of over a quarter of the time would be the usual route.
    )
    n.ms = {(direct, "ops-red"): 25, ("hub-blue", "ops-blue"): 30}
    n.flow(lambda t: f"{direct} ops-red" if 30 < t < 50 else "north-red hub-red hub-blue ops-blue")
    rows = n.replay()
    before, during = (timed(rows, segment="wan", time=n.t0 + t)[0]["p50"] / 1000 for t in (20, 40))
    found = [i["summary"] for i in n.incidents() if i["kind"] == "delay"]
    period = ["--start", n.t0, "--end", n.t0 + n.seconds, "--format", "json"]
    report = json.loads(n.sj("report", *period, "--segment", "leg", "--carrier", "Red"))
    found += [f"in a report on legs: {i['summary']}" for i in report["incidents"] if i["kind"] == "delay"]
    return found, f"no circuit slowed, and wan fell from {before:.0f} to {during:.0f} ms; delay incidents: {found}"


main(body)
