#!/usr/bin/python3 -B
# bug: carter-9, slow
"""P218: a path row's `packets` and `bytes` count all that `from` saw, or are null.

Sites on links of 20 Mb/s send unicast and multicast under `auto`. Nothing fails. --control sends no multicast."""


from rig.fault_case import CONTROL, World, main
from rig.audit_packet_counts import miscounted


def play(case):
    short = [one for one in miscounted(case, 20) if one[2] < one[3]]
    return not short, f"{len(short)} final rows count too few packets, as (path, second, told, true): {short[:3]}"


world = World(sites=["ops", "hub", "north", "south"], rate=150, flows=5, one_in="auto", link_mbps=20, tangle=1)
world.groups = [] if CONTROL else world.groups
main(play, world)
