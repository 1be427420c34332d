#!/usr/bin/python3 -B
# bug: assayer-8, slow
"""Under `auto`, a sends a group to b by Blue and to c by Red, on a link that thins it. Nothing fails, and each carrier
gets rows for the other's receiver, and an `inconclusive` report. --control: the link is fast, so nothing is thinned."""
from rig.branching_journeys import CONTROL, Net, main, multicast, send, table


def case():
    more = multicast("b", "c") + "[[sla]]\nmax_loss_percent = 1\nmin_availability_percent = 99\n"
    sites, probes = {"a": [], "b": [], "c": []}, "a-red a-blue b-red b-blue c-red c-blue"
    n = Net(sites, probes, seconds=30, one_in="auto", link_mbps=2000 if CONTROL else 40, more=more)
    send(n, ("10.1.0.5", "239.1.1.1", 3000, 5000), "a-blue b-blue, a-red c-red", 2000)
    stray = table([row for row in n.replay() if row["segment"] == "wan"])["a", "b", "wan", "a-red"]["packets"]
    lines = {line["dst_site"]: line["outcome"] for line in n.report("--carrier", "Red")}
    return stray or set(lines.values()) != {"met"}, f"Red has {stray} packets from a to b; its report says {lines}"


main(case)
