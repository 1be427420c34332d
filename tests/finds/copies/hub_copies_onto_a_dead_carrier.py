#!/usr/bin/python3 -B
# bug: assayer-13, slow
"""Hub h copies each packet from a onto both Red and Blue, which lead to b. Red is dead from 8 s to 14 s.
--control: the hub uses Red alone. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import FLOW


def case():
    probes = "a-green:g h-green:g h-red:r b-red:r h-blue:b b-blue:b"
    n = Net({"a": ["h"], "b": ["h"], "h": []}, probes, seconds=20)
    n.ms["h-blue", "b-blue"] = n.ms["b-blue", "h-blue"] = 30
    blue = "" if CONTROL else ", a-green h-green h-blue b-blue"
    send(n, FLOW, lambda t: "a-green h-green h-red" + " b-red" * (not 8 < t < 14) + blue, 100, even=True)
    send(n, reverse(FLOW), "b-blue h-blue h-green a-green", 50)
    rows = [r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 9 <= r["time"] - n.t0 < 13]
    red = table(rows)["a", "b", "leg", "h-red"]
    print(getattr(n, "warnings", ""), end="")
    return red["delivered"] or red["lost"] != 400, (
        f"Red dropped all of 400 packets; its leg has {red['sent']} sent, {red['delivered']} delivered, "
        f"{red['lost']} lost and {red['unknown']} unknown"
    )


main(case)
