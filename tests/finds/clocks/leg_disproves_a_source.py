#!/usr/bin/python3 -B
# bug: delays-9, slow
"""North's source is 15 ms wrong. Its first leg takes 10 ms, so packets from the hub arrive before they left, and
the status names north-red for this path. The same path's `wan` still trusts that source, and is 15 ms off within 16
µs.
--control: the source is right."""
from rig.clocked_wan import CONTROL, Net, main, timed, usual_bound


def body():
    way = "north-red hub-red hub-blue ops-blue"
    n = Net({"north": ["hub"], "hub": [], "ops": []}, way, default="file", seconds=25)
    n.ms = {("hub-blue", "ops-blue"): 30, ("ops-blue", "hub-blue"): 30}
    n.error["north-red"], n.reading["north-red"] = lambda t: 0 if CONTROL else 0.015, lambda t: (0, 3e-6)
    n.both_ways(way)
    rows = [r for r in n.live() if r["time"] >= n.t0 + 5 and r["segment"] in ("wan", "leg")]
    n.show(rows)
    wan, wrong = timed(rows, segment="wan"), n.wrong(rows)
    return (
        wrong or len(wan) < 30,
        f"{len(wrong)} rows lie outside their bound, off by up to "
        f"{max((by for *_, by in wrong), default=0):.0f} µs; {len(wan)} wan rows have a bound of "
        f"{usual_bound(wan):.0f} µs, and the status has {n.status.count('Degraded')} degraded paths",
    )


main(body)
