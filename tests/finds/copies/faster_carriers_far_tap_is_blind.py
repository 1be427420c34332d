#!/usr/bin/python3 -B
# bug: surveyor-2
"""Every packet goes from a to b over Blue, in 10 ms, and over Red, in 40 ms. Blue's far tap stops at 8 s, while both
carriers go on. `end_to_end`, which times the first arrival, then says 40 ms, to within 12 µs. --control: the tap goes
on. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send

FLOW = "10.1.0.10", "10.2.0.10", 40000, 7000


def case():
    n = Net({"a": [], "b": []}, "a-edge a-blue:b a-red:r b-blue:b b-red:r", seconds=24)
    n.ms["a-red", "b-red"] = n.ms["b-red", "a-red"] = 40
    send(n, FLOW, "a-edge a-blue b-blue, a-edge a-red b-red", 100)
    send(n, reverse(FLOW), "b-red a-red a-edge", 30)
    n.frames["b-blue"] = [one for one in n.frames["b-blue"] if CONTROL or one[0] < 8]
    rows = [r for r in rows_of(n) if not r["flow"] and (r["src_site"], r["segment"]) == ("a", "end_to_end")]
    timed = [r for r in rows if r["delay_us"] and r["delay_us"]["error_bound"] is not None]
    assert len(timed) > 4
    wrong = [r for r in timed if r["delay_us"]["min"] - r["delay_us"]["error_bound"] > 10200]
    for r in wrong[:1]:
        print(" ", r["delay_us"], r["unknown_because"])
    return wrong, f"every packet first arrives in 10 ms; {len(wrong)} of {len(timed)} timed seconds say 40 ms"


main(case)
