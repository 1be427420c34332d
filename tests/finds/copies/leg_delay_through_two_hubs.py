#!/usr/bin/python3 -B
# bug: assayer-3
"""Every packet goes over Red through hub h, and over Blue through hub g. Nothing fails. Blue's first leg takes 30 ms,
and is shown as 40 ms within 12 µs. --slow: it takes 280 ms, and g's steps have no rows.
--control: the circuits are named. --live uses probes and collectors."""
import sys

from rig.branching_journeys import CONTROL, main, rows_of, send, table
from rig.two_hubs import BLUE, FLOW, RED, two_hubs

MS = 280 if "--slow" in sys.argv else 30


def case():
    n = two_hubs(named=CONTROL, blue_ms=MS)
    send(n, FLOW, f"{RED}, {BLUE}", 100)
    rows = [row for row in rows_of(n) if not row["flow"] and row["src_site"] == "a" and 2 <= row["time"] - n.t0 < 18]
    sums = table(rows)
    delays = [r["delay_us"] for r in rows if r["segment"] == "leg" and r["from"] == "a-blue" and r["delay_us"]]
    wrong = [d for d in delays if abs(d["p50"] - 1000 * MS) > d["error_bound"] + 50]
    second = sums["a", "b", "leg", "g-blue2"]["sent"]
    return wrong or second < 1500, (
        f"{len(wrong)} of {len(delays)} timed rows of Blue's first leg are outside their bound; "
        f"its second leg has {second} of about 1,600 packets"
    )


main(case)
