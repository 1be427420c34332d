#!/usr/bin/python3 -B
# bug: assayer-19
"""A feed goes over both Red (10 ms) and Blue (30 ms), and Red drops every tenth packet. Another flow leaves by Red, and
the carriers' interconnect brings it in by Blue. --control: it stays on Red. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, rows_of, send, table
from rig.two_hubs import FLOW


def case():
    n = Net({"a": [], "b": []}, "a-red a-blue b-red b-blue", seconds=24)
    n.ms["a-blue", "b-blue"] = 30
    send(n, FLOW, lambda t: "a-blue b-blue, a-red" + " b-red" * (int(100 * t) % 10 != 5), 100, even=True)
    send(n, ("10.1.0.6", "10.2.7.6", 3000, 6000), "a-red b-red" if CONTROL else "a-red b-blue", 30)
    rows = [row for row in rows_of(n) if not row["flow"] and row["segment"] == "wan" and 2 <= row["time"] - n.t0 < 22]
    red = table(rows)["a", "b", "wan", "a-red"]
    fastest = min(row["delay_us"]["min"] for row in rows if row["from"] == "a-blue" and row["delay_us"])
    return red["lost"] + red["unknown"] < 200 or fastest < 29900, (
        f"Red dropped 200 packets, and has {red['lost']} lost and {red['unknown']} unknown; "
        f"Blue takes 30,000 µs, and its least delay is {fastest}"
    )


main(case)
