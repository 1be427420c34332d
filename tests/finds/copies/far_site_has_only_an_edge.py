#!/usr/bin/python3 -B
# bug: assayer-15
"""Every packet goes over both Red and Blue to a site that has only an edge probe. Red is dead from 5 s on. Its copies
should be unknown, and are Blue's duplicates. --control: b has hand-offs. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import FLOW

RED, BLUE = ("b-red", "b-blue") if CONTROL else ("b-edge", "b-edge")


def case():
    n = Net({"a": [], "b": []}, " ".join(dict.fromkeys(("a-red", "a-blue", RED, BLUE))), seconds=30)
    n.ms["a-blue", BLUE] = n.ms[BLUE, "a-blue"] = 30
    send(n, FLOW, lambda t: f"a-blue {BLUE}, a-red" + f" {RED}" * (t < 5), 100, even=True)
    send(n, reverse(FLOW), lambda t: f"{BLUE} a-blue, {RED}" + " a-red" * (t < 5), 50)
    rows = [r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 10 <= r["time"] - n.t0 < 25]
    red = table(rows)["a", "b", "wan", "a-red"]
    return red["lost"] + red["unknown"] + red["repeats"] != 1500, (
        f"Red dropped all of 1,500 packets; its rows have {red['lost']} lost, {red['unknown']} unknown and "
        f"{red['repeats']} repeats"
    )


main(case)
