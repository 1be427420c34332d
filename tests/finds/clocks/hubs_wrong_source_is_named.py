#!/usr/bin/python3 -B
# bug: delays-10, slow
"""Both of a hub's hand-offs have one source, which is 15 ms wrong. The leg to north takes 10 ms and shows the
contradiction. The status names north's good source alone.
--control: north's source is the wrong one."""
from rig.clocked_wan import CONTROL, Net, main


def body():
    way = "north-red hub-red hub-blue ops-blue"
    bad = ["north-red"] if CONTROL else ["hub-red", "hub-blue"]
    n = Net({"north": ["hub"], "hub": [], "ops": []}, way, default="file", seconds=20)
    n.ms = {("hub-blue", "ops-blue"): 30, ("ops-blue", "hub-blue"): 30}
    for name in bad:
        n.error[name], n.reading[name] = lambda t: 0.015, lambda t: (0, 3e-6)
    n.both_ways(way)
    rows = [r for r in n.live() if r["time"] >= n.t0 + 5 and r["segment"] == "leg"]
    n.show(rows)
    blame = " ".join(line for line in n.status.splitlines() if line.startswith("Degraded"))
    named, wrong = [name for name in n.frames if name in blame], n.wrong(rows)
    return (
        not set(named) & set(bad),
        f"the wrong sources are {' and '.join(bad)}, and the status names {', '.join(named) or 'none'}; "
        f"{len(wrong)} leg rows lie outside their bound, off by up to "
        f"{max((by for *_, by in wrong), default=0):.0f} µs",
    )


main(body)
