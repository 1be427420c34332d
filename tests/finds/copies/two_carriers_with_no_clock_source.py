#!/usr/bin/python3 -B
# bug: assayer-18
"""Every packet goes over both Red (10 ms) and Blue (30 ms), on named circuits with 50 µs of jitter. The probes have
no clock source, which is the default. --control: their clocks are declared. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import FLOW


def case():
    n = Net({"a": [], "b": []}, "a-red:r a-blue:b b-red:r b-blue:b", seconds=24, default=5 if CONTROL else "none")
    n.ms["a-blue", "b-blue"] = n.ms["b-blue", "a-blue"] = 30
    send(n, FLOW, "a-red b-red, a-blue b-blue", 100, even=True)
    send(n, reverse(FLOW), "b-red a-red, b-blue a-blue", 50)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 8 <= r["time"] - n.t0 < 20])
    red, blue = (sums["a", "b", "wan", tap] for tap in ("a-red", "a-blue"))
    return min(one["sent"] + one["repeats"] for one in (red, blue)) < 1190, (
        f"each carrier took 1,200 packets; Red has {red['sent']} sent and {red['repeats']} repeats, "
        f"and Blue {blue['sent']} and {blue['repeats']}"
    )


main(case)
