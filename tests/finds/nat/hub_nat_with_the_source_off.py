#!/usr/bin/python3 -B
# bug: carter-7, slow
"""P181, P202, P279, P126: with an end blind, a step between healthy taps keeps its packets, or says why not.

ops and north talk through hub, whose declared NAT hides north's private addresses. ops's hand-off is off for 9 s.
Meanwhile the hub drops 15% of most flows to north, and Red fails for 4 s from hub to north. --control has no NAT.
--firewall has none either, but all flows are TCP, and the hub shifts their sequence numbers."""

import sys

from rig.fault_case import CONTROL, World, main

PATH = {"src_site": "ops", "dst_site": "north"}


def play(case):
    case.until(3)
    case.kill("ops-blue")
    case.until(12)
    case.start("ops-blue")
    case.final_through(12)
    start, end, saw, held = case.t0 + 6, case.t0 + 10, [], True
    for segment, probe in (("transit", "hub-blue"), ("leg", "hub-red")):
        rows = case.rows("paths", **PATH, segment=segment, start=start, end=end, **{"from": probe})
        sent, lost = case.truth(("ops", "north", segment, probe), start, end)
        told = {name: sum(row[name] for row in rows) for name in ("sent", "lost", "unknown", "repeats")}
        held &= any(row["unknown_because"] for row in rows) or told["sent"] + told["repeats"] >= 0.99 * sent
        saw.append(f"the {segment} truly lost {lost} of {sent}, and its {len(rows)} rows have {told}")
    case.until(22)
    line = case.get("c1", "report", **PATH, carrier="Red", start=case.t0 + 1, end=case.t0 + 12)["lines"][0]
    brief = {name: line[name] for name in ("state", "outcome", "coverage_percent", "availability_percent")}
    return held and line["outcome"] != "met", f"{'; '.join(saw)}; Red's line is {brief}"


class Firewall(World):
    def plan(self, t0, seconds):
        lines = [line.split(" ") for line in super().plan(t0, seconds).splitlines()]
        behind = {str(self.probes.index(name)) for name in ("hub-red", "north-red", "north-e")}
        for line in lines:
            if line[0] == "F":
                line[2] = "6"
            elif line[0] == "N" and line[2] in behind and {site_of(line[7]), site_of(line[9])} == {"1", "3"}:
                line[11] = "777777"
        return "\n".join(map(" ".join, lines)) + "\n"


def site_of(address):
    return address.split(":")[2] if ":" in address else address.split(".")[1]


shifts = "--firewall" in sys.argv and not CONTROL
world = (Firewall if shifts else World)(sites=["ops", "hub", "north"], rate=300, tangle=0 if CONTROL or shifts else 3)
world.groups = []
world.spells = [("hub-blue", "hub-red", 1, 20, 1500, 0), ("hub-red", "north-red", 6, 4, 10000, 0)]
main(play, world)
