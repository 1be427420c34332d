#!/usr/bin/python3 -B
# bug: assayer-2
"""A feed goes from a to b over both Red and Blue, and its answers come back by Red. From 8 s on, Red drops all that
goes from a to b. --control: the answers go over both carriers too. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table

FLOW = ("10.1.0.5", "10.2.0.5", 3000, 5000)


def case():
    n = Net({"a": [], "b": []}, "a-edge a-red:red-1 a-blue:blue-1 b-red:red-1 b-blue:blue-1", seconds=30)
    n.ms["a-blue", "b-blue"] = n.ms["b-blue", "a-blue"] = 30
    send(n, reverse(FLOW), "b-red a-red a-edge" + ", b-blue a-blue" * CONTROL, 50)
    send(n, FLOW, lambda t: "a-edge a-blue b-blue, a-edge a-red" + " b-red" * (t < 8), 100, even=True)
    rows = [row for row in rows_of(n) if not row["flow"] and 10 <= row["time"] - n.t0 < 25]
    red = table(rows)["a", "b", "wan", "a-red"]
    # Once no verdict reads Red's last delivery, its tap might only see Blue's frames, so its copies may be repeats.
    least_lost = 1485 if CONTROL else 400
    return red["delivered"] or red["lost"] < least_lost or red["lost"] + red["repeats"] < 1485, (
        f"Red dropped all of 1,500 packets; its rows have {red['sent']} sent, {red['delivered']} delivered, "
        f"{red['lost']} lost, {red['unknown']} unknown and {red['repeats']} repeats"
    )


main(case)
