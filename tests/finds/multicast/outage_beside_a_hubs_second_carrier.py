#!/usr/bin/python3 -B
# bug: drayman-5
"""P1, P42: a carrier's outage of a group is the hub's loss, if the hub sends the receiver other traffic by another.

A hub passes one sender's flow on by Red, and another's by Blue. All circuits are named. Red fails. The hub drops
nothing, and its tap on Red sees every packet leave.
--groups: the flow on Blue is to another group.
--unicast: it is unicast.
--control: there is no flow on Blue.
"""

import collections
import sys
import time

from rig.levels import upkeep


def test(folder):
    probe, flow = upkeep.probe, upkeep.Flow
    carriers = {"a-h": "Green", "hub-g": "Green", "hub-r": "Red", "hub-b": "Blue", "r-r": "Red", "r-b": "Blue"}
    file = {
        "sampling": {"one_in": 1},
        "site": [upkeep.site("a", 1), upkeep.site("hub", 2), upkeep.site("r", 3, via=["hub"])],
        "probe": [probe(name, carrier, circuit=carrier) for name, carrier in carriers.items()],
        "multicast": [{"groups": ["239.1.0.0/16"], "receivers": ["r"]}],
    }
    file["probe"].append(probe("r-e", None, "edge"))
    start = int(time.time()) + 14

    def by(end, host, group, **more):
        hops = [("a-h", 0), ("hub-g", 9000), (f"hub-{end}", 9500), (f"r-{end}", 20000), ("r-e", 20300)]
        return flow("a", "r", f"10.1.0.{host}", group, 7000 + host, hops, **more)

    red = by("r", 1, "239.1.1.1", reach=lambda second, n: 3 if second >= start else None)
    other = "239.1.1.2" if "--groups" in sys.argv else "10.3.0.7" if "--unicast" in sys.argv else "239.1.1.1"
    blue = by("b", 2, other)
    rig = upkeep.Rig(folder, file, [red] if upkeep.CONTROL else [red, blue])
    assert rig.launch() < start - 2
    upkeep.wait_for(lambda: rig.get("status")["oldest_unfinished"] >= start + 13, 60, "final rows")
    seen = collections.defaultdict(collections.Counter)
    for row in rig.final("flows", start=start + 3, end=start + 13, dst_port=7001)[0]:
        seen[f"{row['segment']} from {row['from']}"].update({f: row[f] for f in ("sent", "lost", "unknown")})
    counts = {step: tuple(count.values()) for step, count in seen.items()}
    # A leg's seconds go by the hub's own place on the axis, so a packet at either end may lie outside them.
    leg, transit = seen["leg from hub-r"], seen["transit from hub-g"]
    is_placed = leg["lost"] == leg["sent"] and abs(leg["sent"] - 200) <= 1 and transit["lost"] == 0 < transit["sent"]
    return is_placed, f"Red dropped 200. Sent, lost and unknown are {counts}"


upkeep.main(test)
