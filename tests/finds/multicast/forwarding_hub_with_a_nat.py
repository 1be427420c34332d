#!/usr/bin/python3 -B
# bug: chaos-14, slow
"""P1, P202, P193, P277: no false loss at a hub that has a declared NAT, receives a group and sends it on.
north sends a group to hub, and through hub to ops. The hub gives what it sends on north's public address.
--control has no NAT."""
from rig.fault_case import CONTROL, World, main


def play(case):
    case.final_through(18)
    window = dict(start=case.t0 + 4, end=case.t0 + 14)
    rows = case.rows("paths", src_site="north", dst_site="hub", segment="ingress", **window)
    sent, lost = (sum(row[k] for row in rows) for k in ("sent", "lost"))
    true = case.truth(("north", "hub", "ingress", "hub-red"), **window)
    incidents = [x["summary"] for x in case.get("c1", "incidents", **window)["incidents"]]
    return (
        0 < sent <= true[0] and lost <= true[1] and not incidents,
        f"{true[0]} packets came into the hub, and {true[1]} were lost; final ingress rows have {sent} and "
        f"{lost} lost; incidents: {incidents}",
    )


world = World(sites=["ops", "hub", "north"], rate=500, tangle=0 if CONTROL else 3)
world.groups = [("north", "239.3.3.3", ["ops", "hub"])]
main(play, world)
