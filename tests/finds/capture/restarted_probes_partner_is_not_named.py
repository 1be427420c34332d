#!/usr/bin/python3 -B
# bug: chaos-17, slow
"""P47: unknown time names only a probe that the evidence points to.

Red fails from hub to ops just as ops-red comes back on an empty folder. ops-blue is sound throughout.
--control: ops-red runs on."""

from rig.fault_case import CONTROL, World, main


def play(case):
    case.until(11.8)
    if not CONTROL:
        case.kill("ops-red")
        case.wipe("ops-red", acknowledged=None)
        case.until(14.95)
        case.start("ops-red")
    case.final_through(22)
    rows = case.rows("paths", src_site="hub", dst_site="ops", start=case.t0 + 10, end=case.t0 + 22)
    named = [row for row in rows if {"reason": "inconclusive", "probe": "ops-blue"} in row["unknown_because"]]
    return not named, f"rows that name ops-blue: {[(row['time'] - case.t0, row['segment']) for row in named]}"


world = World(47406)
world.spells = [("hub-red", "ops-red", 14.3, 5, 10000, 0)]
main(play, world)
