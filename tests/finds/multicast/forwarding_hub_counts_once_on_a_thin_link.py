#!/usr/bin/python3 -B
# bug: carter-10, slow
"""P218, P2, docs/routes.md#several-carriers: a hub's own rows count only the hand-off that brings a group.

north's group comes to hub by Red, and goes on by Blue. The links have 30 Mb/s, the rate is `auto`, and nothing fails.
--control has links of 10 Gb/s."""


from rig.fault_case import CONTROL, World, main
from rig.audit_packet_counts import miscounted


def play(case):
    high = [one for one in miscounted(case, 35) if one[2] > one[3]]
    return not high, f"{len(high)} final rows count too many packets, as (path, second, told, true): {high[:3]}"


main(play, World(rate=150, flows=5, one_in="auto", link_mbps=10000 if CONTROL else 30, tangle=1))
