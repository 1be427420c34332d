#!/usr/bin/python3 -B
# bug: delays-1, slow
"""North has a NAT between its edge and its hand-off, and both have a source. The hand-off's is 2 ms wrong, so every
inbound packet reaches the edge before it passed the hand-off. `wan` is 2 ms off within 12 µs, and nothing names a
clock.
--control: the same wrong source, and no NAT."""
from rig.clocked_wan import CONTROL, Net, back, main, timed, usual_bound


def body():
    way = "north-edge north-red ops-red ops-edge"
    n = Net({"north": [], "ops": []}, way, default="file", seconds=25)
    n.error["north-red"], n.reading["north-red"] = lambda t: 0.002, lambda t: (0, 3e-6)
    n.flow(way, nat=not CONTROL and "out")
    n.flow(back(way), nat=not CONTROL and "in")
    rows = [r for r in n.live() if r["time"] >= n.t0 + 5]
    n.show(rows)
    wan, wrong = timed(rows, segment="wan"), n.wrong(rows)
    return (
        wrong or len(wan) < 30,
        f"{len(wrong)} rows lie outside their bound, off by up to "
        f"{max((by for *_, by in wrong), default=0):.0f} µs; {len(wan)} wan rows have a bound of "
        f"{usual_bound(wan):.0f} µs, and the status has {n.status.count('Degraded')} degraded paths",
    )


main(body)
