#!/usr/bin/python3 -B
# bug: delays-3, slow
"""North's system clock runs a steady 40 ppm fast, within max_drift_ppm, and its clock file gives the true OFFSET
once a second. The source is called jumping and is dropped, or delays lie outside their bound.
--control: the clock is as far off, and does not drift."""
from rig.clocked_wan import CONTROL, Net, main, timed


def body():
    n = Net({"north": [], "ops": []}, "north-red ops-red", {"north-red": "file"}, seconds=40)
    n.error["north-red"] = lambda t: -0.002 + (0 if CONTROL else 40e-6) * t
    n.file_every = 1.05
    n.both_ways("north-red ops-red")
    rows = [r for r in n.live() if r["segment"] == "wan"]
    n.show(rows)
    n.incidents()
    wan, wrong = timed(rows), n.wrong(rows)
    degraded = sum(d["degraded"] for d in wan)
    by, bound = max(((by, r["delay_us"]["error_bound"]) for r, _, by in wrong), default=(0, 0))
    return (
        wrong or degraded or len(wan) < 70,
        f"every line of the clock file was true; of {len(wan)} rows, {len(wrong)} lie outside their bound "
        f"({by:.0f} µs off within {bound:.0f}) and {degraded} are degraded; "
        f"the status {'says' if 'jumped' in n.status else 'does not say'} that the source jumped",
    )


main(body)
