#!/usr/bin/python3 -B
# bug: chaos-12, slow
"""P202, P178, P42: with a declared NAT before a hub, each step must count its packets and have its own loss.
nat reaches north through hub. Its first leg takes 280 ms, and has a NAT by port. The second loses 10%.
--near makes the first leg 20 ms, and --far 600 ms. --control has no NAT."""
import sys
from rig.fault_case import CONTROL, World, main


def play(case):
    case.final_through(20)
    window, held, saw = dict(start=case.t0 + 4, end=case.t0 + 18), True, []
    for segment, probe in (("wan", "nat-blue"), ("transit", "hub-blue"), ("leg", "hub-red")):
        rows = case.rows("paths", src_site="nat", dst_site="north", segment=segment, **window, **{"from": probe})
        sent, lost, repeats = (sum(row[k] for row in rows) for k in ("sent", "lost", "repeats"))
        true = case.truth(("nat", "north", segment, probe), **window)
        held &= 0.999 * true[0] <= sent <= true[0] and 0.99 * true[1] <= lost <= true[1]
        saw.append(
            f"{segment} from {probe} has {sent} of {true[0]} packets and {lost} of {true[1]} losses, with "
            f'{repeats} repeats and {sum(bool(row["unknown_because"]) for row in rows)} reasons'
        )
    line = next(
        (
            x
            for x in case.get("c1", "report", src_site="nat", dst_site="north", carrier="Red", **window)["lines"]
            if not x["watch"]
        ),
        {},
    )
    return (
        held,
        "; ".join(saw)
        + f'; Red\'s report has {line.get("lost")} lost at a coverage of {line.get("coverage_percent")}%',
    )


world = World(sites=["hub", "north", "nat"], rate=3000)
world.inside_nat = [] if CONTROL else ["nat-e", "nat-blue"]
world.delays_ms = dict.fromkeys(
    [("nat-blue", "hub-blue"), ("hub-blue", "nat-blue")],
    20 if "--near" in sys.argv else 600 if "--far" in sys.argv else 280,
)
world.spells = [("hub-red", "north-red", 0, 99, 1000, 0)]
main(play, world)
