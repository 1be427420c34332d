#!/usr/bin/python3 -B
# bug: delays-13, slow
"""A hub's live source is 400 ms ahead on both hand-offs, and the status says that they are far from the collectors'
time. The first leg of a one-way feed is still 400 ms off within 15 µs, its carrier is breached, and the path's
fault is put on ops' good source.
--control: the hub's sources are right."""
from rig.clocked_wan import CONTROL, Net, main, timed, usual_bound


def body():
    way = "north-red hub-red hub-blue ops-blue"
    n = Net(
        {"north": ["hub"], "hub": [], "ops": []},
        way,
        default="file",
        seconds=25,
        more='[[sla]]\ncarrier = "Red"\nmax_p99_delay_ms = 45\n',
    )
    n.reading.update(dict.fromkeys(["hub-red", "hub-blue"], lambda t: (0 if CONTROL else 0.4, 3e-6)))
    n.flow(way)
    rows = [r for r in n.live() if 5 <= r["time"] - n.t0 < 22 and r["segment"] == "leg"]
    n.show(rows)
    red, wrong, outcome = timed(rows, carrier="Red"), n.wrong(rows, 0.5), n.report("--carrier", "Red")[-1]["outcome"]
    return (
        wrong or outcome == "breached" or len(red) < 15,
        f"{len(wrong)} leg rows lie outside their bound, off by up to "
        f"{max((by for *_, by in wrong), default=0) / 1000:.0f} ms; Red's leg has a bound of "
        f"{usual_bound(red):.0f} µs; it takes 10 ms, against a threshold of 45, and is {outcome}",
    )


main(body)
