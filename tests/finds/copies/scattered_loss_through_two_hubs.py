#!/usr/bin/python3 -B
# bug: assayer-4
"""Every packet goes over Red through hub h, and over Blue through hub g. Red's first leg drops every tenth.
--control: the circuits are named. --live uses probes and collectors."""
from rig.branching_journeys import CONTROL, main, rows_of, send, table
from rig.two_hubs import BLUE, FLOW, RED, two_hubs


def case():
    n = two_hubs(named=CONTROL)
    send(n, FLOW, lambda t: f"{BLUE}, " + ("a-red" if int(100 * t) % 10 == 5 else RED), 100, even=True)
    rows = [row for row in rows_of(n) if not row["flow"] and row["src_site"] == "a" and 2 <= row["time"] - n.t0 < 18]
    lost = table(rows)["a", "b", "leg", "a-red"]["lost"]
    blamed = {why["probe"] for row in rows for why in row["unknown_because"] if why["reason"] == "tap_missed_packets"}
    return (
        blamed or lost != 160,
        f"the leg has {lost} of its 160 losses; healthy taps that are blamed: {sorted(blamed)}",
    )


main(case)
