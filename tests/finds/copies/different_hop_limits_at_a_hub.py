#!/usr/bin/python3 -B
# bug: assayer-9
"""Every packet goes over both Red and Blue through hub h, on named circuits. Blue's first leg has three more routers
than Red's. Blue's second leg is dead from 8 s to 14 s, and its first leg gets the loss.
--control: the legs have as many routers. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table
from rig.two_hubs import FLOW, RED, back


def case():
    probes = "a-red:r1 h-red1:r1 h-red2:r2 b-red:r2 a-blue:b1 h-blue1:b1 h-blue2:b2 b-blue:b2"
    n = Net({"a": ["h"], "b": ["h"], "h": []}, probes, seconds=20)
    n.ms["a-blue", "h-blue1"] = n.ms["h-blue1", "a-blue"] = 30
    blue = "a-blue " + "router " * (0 if CONTROL else 3) + "h-blue1 h-blue2"
    send(n, reverse(FLOW), f"{back(RED)}, b-blue {back(blue)}", 50)
    send(n, FLOW, lambda t: f"{RED}, {blue}" + " b-blue" * (not 8 < t < 14), 100, even=True)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["src_site"] == "a" and 2 <= r["time"] - n.t0 < 18])
    first, second = sums["a", "b", "leg", "a-blue"], sums["a", "b", "leg", "h-blue2"]
    return first["lost"] or second["lost"] != 600, (
        f"Blue's second leg dropped 600 of 1,600 packets, and has {second['lost']} lost of {second['sent']}; "
        f"its first dropped none, and has {first['lost']} lost and {first['timed']} timed"
    )


main(case)
