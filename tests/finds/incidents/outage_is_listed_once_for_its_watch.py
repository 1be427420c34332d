#!/usr/bin/python3 -B
# bug: chaos-11, slow
"""P129: one cause gives one incident, and end_to_end has its own only for loss that no other segment shows.
Two sites have two carriers. Red, which carries a watch's flows, fails one way for 6 s. --control fails Blue instead."""
from rig.fault_case import CONTROL, World, main


def play(case):
    case.final_through(26)
    found = case.get("c1", "incidents", start=case.t0 + 1, end=case.t0 + 26)["incidents"]
    return len(found) == 1, f'{len(found)} incidents: {[(x["segment"], x["summary"], x["lost"]) for x in found]}'


world, carrier = World(sites=["ops", "hub"], rate=300), "blue" if CONTROL else "red"
world.spells = [(f"hub-{carrier}", f"ops-{carrier}", 10.4, 6, 10000, 0)]
main(play, world)
