#!/usr/bin/python3 -B
# bug: delays-8
"""Captures of a one-way feed through a hub, with legs of 10 ms. Both of the hub's declared clocks are 1.5 s behind,
so every packet reaches the hub 1.49 s before it left north. The next leg shows 1.51 s within 12 µs, and its carrier
is breached.
--control: north also sends to the hub itself, so that the two sites have a path of their own."""
from rig.clocked_wan import CONTROL, Net, main


def body():
    way = "north-red hub-red hub-blue ops-blue"
    n = Net({"north": ["hub"], "hub": [], "ops": []}, way, more='[[sla]]\ncarrier = "Blue"\nmax_p99_delay_ms = 45\n')
    n.error.update(dict.fromkeys(["hub-red", "hub-blue"], lambda t: -1.5))
    n.flow(way)
    if CONTROL:
        n.flow("north-red hub-red")
    rows = [r for r in n.replay() if r["segment"] == "leg" and 5 <= r["time"] - n.t0 < 25]
    n.show(rows)
    print(*(line for line in n.sj("status").splitlines() if line.startswith("Degraded")), sep="\n")
    wrong, outcome = n.wrong(rows, 1.6), n.report("--carrier", "Blue")[-1]["outcome"]
    return (
        wrong or outcome == "breached" or len(rows) < 35,
        f"{len(wrong)} leg rows lie outside their bound, off by up to "
        f"{max((by for *_, by in wrong), default=0) / 1000:.0f} ms; "
        f"Blue takes 10 ms, against a threshold of 45, and is {outcome}",
    )


main(body)
