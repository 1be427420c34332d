#!/usr/bin/python3 -B
# bug: sifter-11
"""Hubs h and g are both on Red and Blue. a sends each packet on Red to h, which passes it on over Blue, and on Blue
to g, which passes it on over Red. Blue drops what h sends from 6 s to 14 s. The way to g has three more routers.
--control: the circuits are named. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table

TAPS = "a-red h-red h-blue b-blue a-blue g-blue g-red b-red".split()


def way(t):
    return "a-blue router router router g-blue g-red b-red, a-red h-red h-blue" + " b-blue" * (not 6 < t < 14)


def case():
    probes = " ".join(tap + f":c{k // 2}" * CONTROL for k, tap in enumerate(TAPS))
    n = Net({"a": ["h", "g"], "b": ["h", "g"], "h": [], "g": []}, probes, seconds=20)
    n.ms["a-blue", "g-blue"] = 30
    flow = n.host("a"), n.host("b"), 20000, 5000
    send(n, flow, way, 100, even=True)
    send(n, reverse(flow), "b-red g-red g-blue a-blue", 30)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 2 <= r["time"] - n.t0 < 18])
    lost, passed = sums["a", "b", "leg", "a-blue"]["lost"], sums["a", "b", "leg", "h-blue"]["delivered"]
    return lost or passed > 801, f"a's healthy leg has {lost} lost; h's leg, which passed 800, has {passed} delivered"


main(case)
