#!/usr/bin/python3 -B
# bug: chaos-13, slow
"""P218, P2, docs/routes.md#several-carriers: a hub that receives a group and sends it on counts it at one hand-off
only. north sends a group to hub, and through hub to ops. --one-in sets the rate, which is "auto" on a link that
thins. In --control only the hub receives the group."""
import sys
from rig.fault_case import CONTROL, World, main


def play(case):
    case.final_through(16)
    window = dict(start=case.t0 + 4, end=case.t0 + 14)
    rows = case.rows("paths", src_site="north", dst_site="hub", segment="ingress", **window)
    packets = {
        probe: sum(row["packets"] or 0 for row in rows if row["from"] == probe) for probe in ("hub-red", "hub-blue")
    }
    true = case.truth(("north", "hub", "ingress", "hub-red"), **window)[0]
    return sum(row["sent"] for row in rows) > 0 and sum(packets.values()) <= true, (
        f"{true} packets came into the hub, all by hub-red; the ingress rows count {packets}, with "
        f'{sum(row["from"] == "hub-blue" for row in rows)} rows from hub-blue'
    )


world = World(
    sites=["ops", "hub", "north"],
    rate=3000,
    link_mbps=50,
    one_in=sys.argv[sys.argv.index("--one-in") + 1] if "--one-in" in sys.argv else "auto",
)
world.groups = [("north", "239.3.3.3", ["hub"] if CONTROL else ["ops", "hub"])]
main(play, world)
