#!/usr/bin/python3 -B
# bug: assayer-6
"""A load balancer at hub h sends half of a's one-way flows for a service of b to a server at c. Every packet arrives.
--own: the service has an address of the hub's, and its servers are at b and c. --local: the other server is at h.
--control: the servers answer. --live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import back

TAILS = {2: "h-blue b-blue", 3: "h-edge", 4: "h-blue c-blue"}


def case():
    n = Net({"a": ["h"], "b": ["h"], "h": [], "c": ["h"]}, "a-red h-red h-edge h-blue b-blue c-blue", seconds=14)
    for site, tail in TAILS.items():
        flow, way = ("10.1.9.1", f"10.{site}.9.1", 6000, 6000), f"a-red h-red {tail}"
        send(n, flow, way, 20)
        send(n, reverse(flow), back(way), 20)
    for k in range(12):
        site = 2 if k % 2 else 3 if "--local" in sys.argv else 4
        flow = (f"10.1.0.{k + 5}", "10.3.0.80" if "--own" in sys.argv else "10.2.0.80", 30000 + k, 514)
        real = (flow[0], f"10.{site}.0.9", *flow[2:])
        send(n, flow, f"a-red h-red balancer {TAILS[site]}", 10, balancer=lambda _: real)
        if CONTROL:
            send(n, reverse(real), f"{back(TAILS[site])} balancer h-red a-red", 10, balancer=lambda _: reverse(flow))
    sums = table([row for row in rows_of(n) if not row["flow"] and row["src_site"] == "a"])
    lost = {" ".join(name): counts["lost"] for name, counts in sums.items() if counts["lost"]}
    return lost, f"every packet reached its server; lost: {lost}"


main(case)
