#!/usr/bin/python3 -B
# bug: chaos-2, slow
"""P202, P96, P47: an outage towards a site behind a declared NAT must read as loss.
For 6 s nothing gets from ops to nat, whose taps see private addresses, and stay healthy. The way back works.
--between puts the NAT between nat's two taps, where it hides only end_to_end's loss.
--sampled takes 1 packet in 16. --control has no NAT."""
import sys
from rig.fault_case import CONTROL, World, main


def play(case):
    case.final_through(16)
    saw, held = [], True
    for segment in ("wan", "end_to_end"):
        rows = case.rows("paths", src_site="ops", segment=segment, start=case.t0 + 7, end=case.t0 + 12)
        sent, lost, unknown = (sum(row[k] for row in rows) for k in ("sent", "lost", "unknown"))
        held &= sent > 100 and lost >= 0.99 * sent
        saw.append(
            f"{segment} has {lost} lost and {unknown} unknown of {sent} "
            f'{sorted({x["reason"] for row in rows for x in row["unknown_because"]})}'
        )
    window = dict(start=case.t0 + 1, end=case.t0 + 16)
    line = next(x for x in case.get("c1", "report", src_site="ops", **window)["lines"] if not x["watch"])
    incidents = [x["kind"] for x in case.get("c1", "incidents", **window)["incidents"]]
    return (
        held,
        f'in 5 s in which nothing arrived, {"; ".join(saw)}; the report is {line["outcome"]} with '
        f'{line["outages"]} outages; incidents: {incidents}',
    )


world = (
    World(sites=["ops", "nat"], rate=3000, one_in="16")
    if "--sampled" in sys.argv
    else World(sites=["ops", "nat"], rate=300)
)
world.groups, world.spells = [], [("ops-blue", "nat-blue", 6.5, 6, 10000, 0)]
world.inside_nat = [] if CONTROL else ["nat-e"] if "--between" in sys.argv else ["nat-e", "nat-blue"]
main(play, world)
