#!/usr/bin/python3 -B
# bug: delays-2, slow
"""A hub has two hand-offs, each with a source, and hub-blue's is 2 ms wrong. Traffic from ops to north leaves the
hub before it came, and the status says so. South's one-way feed through the same two probes, and the hub's own
paths, are 2 ms off within 12 µs.
--control: the hub also has an edge probe, which its own traffic passes."""
from rig.clocked_wan import CONTROL, Net, key, main, timed, usual_bound


def body():
    edge = "hub-edge " * CONTROL
    n = Net(
        {"north": ["hub"], "south": ["hub"], "hub": [], "ops": []},
        edge + "north-red south-red hub-red hub-blue ops-blue",
        default="file",
        seconds=25,
    )
    n.error["hub-blue"], n.reading["hub-blue"] = lambda t: 0.002, lambda t: (0, 3e-6)
    n.both_ways("north-red hub-red hub-blue ops-blue")
    n.flow("south-red hub-red hub-blue ops-blue")
    n.both_ways(edge + "hub-blue ops-blue")
    rows = [r for r in n.live() if r["time"] >= n.t0 + 5 and r["segment"] in ("wan", "leg", "transit")]
    n.show(rows)
    leg, wrong = timed(rows, src_site="south", from_="hub-blue"), n.wrong(rows)
    return (
        wrong or len(leg) < 15,
        f"{len(wrong)} rows of {len({key(r) for r, *_ in wrong})} segments lie outside their bound, off by up "
        f"to {max((by for *_, by in wrong), default=0):.0f} µs; "
        f"south's leg on Blue has a bound of {usual_bound(leg):.0f} µs",
    )


main(body)
