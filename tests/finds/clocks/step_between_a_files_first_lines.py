#!/usr/bin/python3 -B
# bug: plumb-6, slow
"""A small step of the system clock between a true clock file's first two lines is taken for a rate.
Lines come every 8 s, or with --often every 2 s. --control: no step."""
import os
import sys
import time

from rig.clocked_wan import CONTROL, Net, main


def case():
    every = 2 if "--often" in sys.argv else 8
    step = 0 if CONTROL else every * (80e-6 if every == 2 else 50e-6)
    n = Net({"north": [], "ops": []}, "north-red ops-red", {"north-red": "file"}, seconds=14)
    n.reading, n.error["north-red"] = {}, lambda t: step if t < 1.9 else 0
    n.both_ways("north-red ops-red")
    n.start()
    for at in range(2 - every, 15, every):
        n.until(at)
        t = time.time()
        open(n.dir + "/x", "w").write(
            "sojourn-clock-1 %.6f 0.000003 %.6f %.6f\n" % (-n.error["north-red"](at), t, t + 12)
        )
        os.rename(n.dir + "/x", f"{n.dir}/north-red.clock")
    n.until(15)
    rows = [r for r in n.final_rows() if r["segment"] == "wan"]
    wrong = [(r["time"] - n.t0, round(by), r["delay_us"]["error_bound"]) for r, _, by in n.wrong(rows)]
    return wrong, f"{len(wrong)} of {len(rows)} rows lie outside their bound; (second, µs off, bound): {wrong[-2:]}"


main(case)
