#!/usr/bin/python3 -B
# bug: sifter-7
"""a's source is 40 ms ahead. Its 10 ms path to b shows that, and is degraded. It has a NAT between the hand-offs.
--thin: it has no NAT, and a sample every 2 s. --min-delay: a is 4 ms ahead, and a [[min_delay]] shows it.
--control: the path is plain and busy. --live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, Net, main, rows_of

THIN, LEAST = (flag in sys.argv and not CONTROL for flag in ("--thin", "--min-delay"))
NAT = not (CONTROL or THIN or LEAST)


def case():
    more = '[[min_delay]]\nfrom = "a-red"\nto = "b-red"\ndelay_us = 9900\n' * LEAST
    n = Net({"a": [], "b": [], "c": []}, "a-red b-red c-red", more=more, seconds=30)
    n.ms["a-red", "c-red"] = n.ms["c-red", "a-red"] = 60
    n.error["a-red"] = lambda t: 0.004 if LEAST else 0.04
    n.flow("a-red b-red", 0.5 if THIN else 50, nat=NAT and "out")
    n.flow("b-red a-red", 0.5 if THIN else 50, nat=NAT and "in")
    n.both_ways("a-red c-red", 50)
    rows = [r for r in rows_of(n) if not r["flow"] and (r["src_site"], r["segment"]) == ("a", "wan") and r["delay_us"]]
    n.show(rows)
    rows = [r for r in rows if r["dst_site"] == "c" and 10 <= r["time"] - n.t0 < n.seconds - 1]
    assert len(rows) > 15
    wrong = n.wrong(rows)
    return wrong, f"{len(wrong)} of {len(rows)} rows from a to c are outside their bound"


main(case)
