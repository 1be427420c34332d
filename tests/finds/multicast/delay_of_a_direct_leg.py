#!/usr/bin/python3 -B
# bug: delays-11
"""North sends a group to the hub on Red, and straight to ops on Green. All circuits are named, and all clocks are
good. Green takes 60 ms, against a threshold of 45. Its leg has no delay at all, so its report cannot show the
breach.
--control: the hub is no receiver."""
from rig.clocked_wan import CONTROL, Net, main, multicast, timed


def body():
    n = Net(
        {"north": ["hub"], "hub": [], "ops": []},
        "north-edge north-red:r north-green:g hub-red:r hub-blue:b ops-blue:b ops-green:g",
        more=multicast("ops", *["hub"] * (not CONTROL)) + '[[sla]]\ncarrier = "Green"\nmax_p99_delay_ms = 45\n',
    )
    n.ms["north-green", "ops-green"] = 60
    n.flow(["north-edge north-green ops-green"] + ["north-edge north-red hub-red"] * (not CONTROL), group="239.1.1.1")
    rows = [r for r in n.replay() if r["segment"] in ("wan", "leg")]
    n.show(rows)
    green = [r for r in rows if r.get("carrier") == "Green"]
    outcome = n.report("--carrier", "Green")[-1]["outcome"]
    return (
        outcome != "breached",
        f"Green delivered {sum(r['delivered'] for r in green)} samples in 60 ms, and "
        f"{sum(d['count'] for d in timed(green))} are timed; "
        f"against a threshold of 45 ms it is {outcome}",
    )


main(body)
