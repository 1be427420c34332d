#!/usr/bin/python3 -B
# bug: delays-15, slow
"""North's system clock runs a steady 20 ppm fast, and its clock file gives the true OFFSET ten times a second. The
writer stops at 10 s. Delays then lie outside their bound, and are not degraded.
--control: the writer goes on."""
from rig.clocked_wan import CONTROL, Net, main, timed


def body():
    n = Net({"north": [], "ops": []}, "north-red ops-red", {"north-red": "file"}, seconds=30)
    n.error["north-red"], n.file_every = lambda t: -0.002 + 20e-6 * t, 0.1
    n.reading["north-red"] = lambda t: (-n.error["north-red"](t), 3e-6) if t < 10 or CONTROL else None
    n.both_ways("north-red ops-red")
    rows = [r for r in n.live() if r["segment"] == "wan"]
    n.show(rows)
    wrong = n.wrong(rows)
    by, bound = max(
        ((by, r["delay_us"]["error_bound"]) for r, _, by in wrong), key=lambda one: one[0] - one[1], default=(0, 0)
    )
    return (
        wrong or len(timed(rows)) < 50,
        f"every line of the clock file was true; {len(wrong)} of {len(timed(rows))} rows lie outside their "
        f"bound ({by:.0f} µs off within {bound:.0f})",
    )


main(body)
