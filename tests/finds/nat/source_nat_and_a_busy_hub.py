#!/usr/bin/python3 -B
# bug: surveyor-4
"""Under `auto`, a busy hub with no NAT drops 10% of some flows from a to b. A declared NAT inside a, between edge and
hand-off, translates one unrelated flow. `end_to_end` then lacks the loss of one-packet flows, which `wan` and the
transit have, and so had 0.7.0. --before-hub: the NAT is on the first leg, and all three lack it. --control: no NAT.
--live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, Net, main, rows_of, send, table

TO_HUB = "a-edge a-blue nat h-blue" if "--before-hub" in sys.argv else "a-edge nat a-blue h-blue"


def case():
    sites = {"a": ["h"], "b": ["h"], "h": []}
    n = Net(sites, "a-edge a-blue h-blue h-red b-red", seconds=20, one_in="auto", link_mbps=30)
    drops = []

    def way(t):
        drops.append(n.random.random() < 0.1)
        return TO_HUB + " h-red b-red" * (not drops[-1])

    def nat(flow):
        return flow if CONTROL else ("198.18.1.1", flow[1], 50001, flow[3])

    send(n, lambda t: ("10.1.0.10", "10.2.0.10", n.random.randrange(20000, 40000), 53), way, 100, nat=lambda same: same)
    send(n, ("10.1.0.11", "10.2.0.11", 40001, 7001), TO_HUB + " h-red b-red", 50, nat=nat)
    send(n, ("10.2.0.12", "10.1.0.12", 7002, 40002), "b-red h-red h-blue a-blue a-edge", 50)
    send(n, ("10.3.0.11", "10.2.0.12", 7003, 40003), "h-red b-red", 1000)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a"])
    whole, wan = sums["a", "b", "end_to_end", "a-edge"], sums["a", "b", "wan", "a-blue"]
    assert whole["delivered"] > 1000
    return whole["unknown"] > 5, f"{sum(drops)} dropped; lost: {whole['lost']} in end_to_end, {wan['lost']} in wan"


main(case)
