#!/usr/bin/python3 -B
# bug: sifter-12
"""a sends one stream as an A feed over Red and a B feed over Blue. Only A's group is declared. Both arrive, until Red
is dead from 8 s to 28 s. --other-data: B has other data. --control: there is no B.
--live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, Net, main, multicast, rows_of, send, table


def case():
    n = Net({"a": [], "b": []}, "a-red b-red a-blue b-blue", more=multicast("b"), seconds=34)
    feeds = [
        ("239.1.1.1", lambda t: "a-red" + " b-red" * (not 8 < t < 28), lambda t: b"%032d" % (50 * t)),
        ("239.2.1.1", "a-blue b-blue", None if "--other-data" in sys.argv else lambda t: b"%032d" % (50 * t)),
    ]
    for group, way, data in feeds[: 2 - CONTROL]:
        send(n, (n.host("a"), group, 20000, 5000), way, 50, data=data, even=True, ident=False)
    rows = [r for r in rows_of(n) if not r["flow"] and r["segment"] == "wan"]
    lost = table(rows)["a", "b", "wan", "a-red"]["lost"]
    return lost < 990, f"{lost} of the 1,000 dropped packets are lost"


main(case)
