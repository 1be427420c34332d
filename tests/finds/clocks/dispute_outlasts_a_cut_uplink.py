#!/usr/bin/python3 -B
# bug: delays-17, slow
"""North's live source is 400 ms behind the collectors' time, so its one-way feed rightly has no bound. Its uplink
is then cut for 20 s. The seconds that it spools turn final 400 ms off, within 15 µs.
--control: nothing is cut."""
from rig.clocked_wan import CONTROL, Net, main


def body():
    n = Net(
        {"north": [], "ops": []},
        "north-red ops-red",
        default="file",
        seconds=40,
        more='[[sla]]\ncarrier = "Red"\nmax_p99_delay_ms = 45\n',
    )
    n.reading["north-red"] = lambda t: (-0.4, 3e-6)
    n.flow("north-red ops-red")
    n.start()
    n.until(10)
    n.cut(*[] if CONTROL else ["north-red"])
    n.until(30)
    n.cut()
    n.until(41)
    rows = [r for r in n.final_rows() if 5 <= r["time"] - n.t0 < 37 and r["segment"] == "wan"]
    n.show(rows)
    wrong, outcome = n.wrong(rows, 0.5), n.report("--carrier", "Red")[-1]["outcome"]
    by, bound = max(((by, r["delay_us"]["error_bound"]) for r, _, by in wrong), default=(0, 0))
    return (
        wrong or len(rows) < 28,
        f"{len(wrong)} of {len(rows)} rows lie outside their bound ({by:.0f} µs off within {bound:.0f}); Red "
        f"takes 10 ms, against a threshold of 45, and is {outcome}",
    )


main(body)
