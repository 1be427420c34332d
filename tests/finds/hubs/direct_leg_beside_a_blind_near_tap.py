#!/usr/bin/python3 -B
# bug: assayer-10
"""Every packet goes over Red through hub h, and directly over Blue, which takes 30 ms. Red's second leg drops
every tenth, and a's tap on Red sees nothing from 8 s to 14 s.
--control: the tap stays healthy. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import FLOW, RED, back


def case():
    n = Net({"a": ["h"], "b": [], "h": []}, "a-red:r1 h-red1:r1 h-red2:r2 b-red:r2 a-blue:b1 b-blue:b1", seconds=20)
    n.ms["a-blue", "b-blue"] = n.ms["b-blue", "a-blue"] = 30
    send(n, reverse(FLOW), f"{back(RED)}, b-blue a-blue", 50)
    send(n, FLOW, lambda t: "a-blue b-blue, a-red h-red1 h-red2" + " b-red" * (int(100 * t) % 10 != 5), 100, even=True)
    if not CONTROL:
        n.frames["a-red"] = [one for one in n.frames["a-red"] if not 8 < one[0] < 14]
    rows = [r for r in rows_of(n) if not r["flow"] and r["from"] == "a-blue" and 9 <= r["time"] - n.t0 < 13]
    table(rows)
    delays = [row["delay_us"] for row in rows if row["segment"] == "leg" and row["delay_us"]]
    wrong = [(d["p50"], d["error_bound"]) for d in delays if d["min"] + d["error_bound"] < 30000]
    return wrong, f"Blue takes 30,000 µs; rows of its leg that are outside their bound, as (p50, bound): {wrong}"


main(case)
