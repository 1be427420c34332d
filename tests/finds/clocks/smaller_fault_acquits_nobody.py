#!/usr/bin/python3 -B
# bug: sifter-4
"""a's source is 40 ms ahead, which its 10 ms path to b shows and its 60 ms path to c does not. b's edge is 1 ms off,
which cannot explain that. --opposite: b's edge is right, and d is 40 ms behind, so b would be both ahead and behind.
--control: only a is wrong. --live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, Net, main, rows_of


def case():
    n = Net({"a": [], "b": [], "c": [], "d": []}, "a-red b-red b-edge c-red d-red", seconds=16)
    n.ms["a-red", "c-red"] = n.ms["c-red", "a-red"] = 60
    n.error["a-red"] = lambda t: 0.04
    if not CONTROL:
        n.error.update({"d-red": lambda t: -0.04} if "--opposite" in sys.argv else {"b-edge": lambda t: 0.001})
    for way in "a-red b-red b-edge", "d-red b-red b-edge", "a-red c-red":
        n.both_ways(way, 50)
    rows = [r for r in rows_of(n) if not r["flow"] and (r["dst_site"], r["segment"]) == ("c", "wan") and r["delay_us"]]
    rows = [r for r in rows if 5 <= r["time"] - n.t0 < n.seconds - 1]
    assert len(rows) > 8
    n.show(rows)
    wrong = n.wrong(rows)
    return wrong, f"{len(wrong)} of {len(rows)} rows from a to c are outside their bound"


main(case)
