#!/usr/bin/python3 -B
# bug: surveyor-9
"""A hub sends b a group over Blue, and unicast over Red. Every circuit is named, and b is the only receiver. Blue is
dead from 6 s to 26 s. From 3 s into that, Blue's leg has no row, and the healthy first leg is `inconclusive`.
--control: no unicast. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, multicast, rows_of, send, table


def case():
    probes = "a-red:a h-red1:a h-red2:red b-red:red h-blue:blue b-blue:blue"
    n = Net({"a": ["h"], "b": ["h"], "h": []}, probes, more=multicast("b"), seconds=30)
    group = "10.1.0.20", "239.1.0.1", 40000, 7000
    send(n, group, lambda t: "a-red h-red1 h-blue" + " b-blue" * (not 6 < t < 26), 100, even=True)
    if not CONTROL:
        send(n, ("10.1.0.10", "10.2.0.10", 40000, 7001), "a-red h-red1 h-red2 b-red", 20)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["dst_site"] == "b"])
    assert sums["a", "b", "wan", "a-red"]["lost"] > 1900
    leg, first = sums["a", "b", "leg", "h-blue"]["lost"], sums["a", "b", "leg", "a-red"]["unknown"]
    inside = sums["a", "b", "transit", "h-red1"]["lost"]
    return leg < 1980, f"Blue dropped 2,000; its leg has {leg} lost, the hub {inside}, the first leg {first} unknown"


main(case)
