#!/usr/bin/python3 -B
# bug: plumb-5, slow
"""A source that is put right while its uplink is cut stays dropped after its minute of probation. --control: no cut."""
from rig.clocked_wan import CONTROL, Net, main, timed, usual_bound


def case():
    n = Net({"north": [], "ops": []}, "north-red ops-red", default="file", seconds=84)
    n.reading["north-red"] = lambda t: (-0.4 if t < 6 else 0, 3e-6)
    n.both_ways("north-red ops-red")
    n.start()
    n.until(3)
    n.cut(*[] if CONTROL else ["north-red"])
    n.until(81)
    n.cut()
    n.until(85)
    d = timed([r for r in n.final_rows() if 72 <= r["time"] - n.t0 < 80], segment="wan")
    bad = sum(x["degraded"] for x in d)
    return bad, f"{bad} of {len(d)} rows are degraded, with a bound of {usual_bound(d):.0f} µs"


main(case)
