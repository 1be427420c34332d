#!/usr/bin/python3 -B
# bug: chaos-15, slow
"""P1, P178, P184, P126: what a hub drops is its transit's loss, and not the carrier's that brought it there.
north sends a group to ops, over Red to the hub and then over Blue. For 12 s the hub sends nothing on.
Red loses nothing. ops also has a hand-off on Red, which north never uses. In --control it has none."""
from rig.fault_case import CONTROL, World, main
from rig.fault_world import SITES


class Clean(World):
    def plan(self, t0, seconds):
        return "".join(line for line in super().plan(t0, seconds).splitlines(True) if not line.startswith("L"))


def play(case):
    case.final_through(28)
    window = dict(start=case.t0 + 2, end=case.t0 + 24)
    rows = case.rows("paths", src_site="north", dst_site="ops", **window)

    def lost(segment, probe):
        return sum(row["lost"] for row in rows if (row["segment"], row["from"]) == (segment, probe))

    total = case.get("c1", "report", carrier="Red", **window)["total"]
    incidents = [x["summary"] for x in case.get("c1", "incidents", **window)["incidents"]]
    return lost("transit", "hub-red") > 0 == lost("leg", "north-red") and total["outcome"] != "breached", (
        f'Red lost {case.truth(("north", "ops", "leg", "north-red"), **window)[1]}; its final leg has '
        f'{lost("leg", "north-red")} lost, and its report is {total["outcome"]}; incidents: {incidents}'
    )


if CONTROL:
    SITES["ops"].remove("red")
world = Clean(sites=["ops", "hub", "north"], rate=500)
world.groups, world.spells = [("north", "239.3.3.3", ["ops"])], [("hub-red", "hub-blue", 7.5, 12, 10000, 0)]
main(play, world)
