#!/usr/bin/python3 -B
# bug: carter-5, slow
"""P128, P184, P126: a carrier answers for its own circuit, and a row names only carriers that its packets crossed.

north sends a group over Red to hub, which is a receiver, and which sends it on over Blue to ops. Both of the hub's
hand-offs are restarted, as after a power cut, and Blue's is back 0.3 s sooner. Later Red fails for 4 s. Nothing from
north reaches the hub by Blue. --control restarts only Red's hand-off."""

import time

from rig.fault_case import CONTROL, World, main


def play(case):
    names = ["hub-blue"] * (not CONTROL) + ["hub-red"]
    case.until(3)
    for name in names:
        case.kill(name)
    case.until(4.2)
    for name in names:
        case.start(name)
        time.sleep(0.3)
    case.final_through(16)
    case.until(24)
    path = {"src_site": "north", "dst_site": "hub", "start": case.t0 + 1, "end": case.t0 + 15}
    shared = [
        (r["time"] - case.t0, r["to"], r["other_carriers"]) for r in case.rows("paths", **path) if "other_carriers" in r
    ]
    report = case.get("c1", "report", carrier="Red", **path)
    lines = [line["outcome"] for line in report["lines"] if not line["watch"]]
    return not shared and lines == ["breached"], (
        f"final rows that name a second carrier: {shared}; Red's report has the lines {lines}, "
        f"{report['shared_paths']} shared paths, and the total {report['total']['outcome']}"
    )


world = World(sites=["ops", "hub", "north"], rate=1000)
world.groups, world.senders = [("north", "239.3.3.3", ["hub", "ops"])], ["north"]
world.spells = [("north-red", "hub-red", 9, 4, 10000, 0)]
main(play, world)
