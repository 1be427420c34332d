#!/usr/bin/python3 -B
# bug: surveyor-10
"""A group goes to b over Blue, and to c over Red, on named circuits. The source's Red tap stops at 5 s, and Red drops
5% of c's copies. They are lost on Blue, which never carried the group to c, and its row for c shows 100% loss.
--outage: Red is dead from 10 s to 18 s instead. --control: the tap goes on. --live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, Net, main, multicast, rows_of, send, table


def case():
    probes = " ".join(f"{site}-blue:blue {site}-red:red" for site in "abc")
    n = Net({"a": [], "b": [], "c": []}, probes, more=multicast("b", "c"), seconds=24)

    def way(t):
        is_dropped = 10 < t < 18 if "--outage" in sys.argv else n.random.random() < 0.05
        return "a-blue b-blue, a-red" + " c-red" * (not is_dropped)

    send(n, ("10.1.0.20", "239.1.0.1", 40000, 7000), way, 100)
    n.frames["a-red"] = [one for one in n.frames["a-red"] if CONTROL or one[0] < 5]
    sums = table([r for r in rows_of(n) if not r["flow"] and (r["dst_site"], r["segment"]) == ("c", "wan")])
    assert sums["a", "c", "wan", "a-red"]["delivered"] > 300
    blue = sums["a", "c", "wan", "a-blue"]
    return blue["lost"], f"Blue carries nothing to c; its rows for c have {blue['lost']} of {blue['sent']} lost"


main(case)
