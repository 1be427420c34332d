#!/usr/bin/python3 -B
# bug: surveyor-3
"""Two named circuits are busy, and Red's far tap stops at 4 s. From 10 s to 16 s a queue on Blue holds every packet for
longer than the loss wait. Blue's taps are healthy, yet its losses are unknown for the sake of Red's. 0.7.0 has them
all. --control: Red's tap goes on. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table

BLUE, RED = (("10.1.0.10", "10.2.0.10", 40000, port) for port in (7000, 7001))


def case():
    wait = "[matching]\nloss_wait_ms = 500\n"
    n = Net({"a": [], "b": []}, "a-blue:b a-red:r b-blue:b b-red:r", more=wait, seconds=24)
    n.ms["a-blue", "b-blue"] = lambda t: 550 if 10 < t < 16 else 10
    for flow, near, far in (BLUE, "a-blue", "b-blue"), (RED, "a-red", "b-red"):
        send(n, flow, f"{near} {far}", 100, even=True)
        send(n, reverse(flow), f"{far} {near}", 30)
    n.frames["b-red"] = [one for one in n.frames["b-red"] if CONTROL or one[0] < 4]
    blue = table([r for r in rows_of(n) if not r["flow"] and r["segment"] == "wan"])["a", "b", "wan", "a-blue"]
    assert blue["delivered"] > 1000
    return blue["lost"] < 594, f"600 packets outlasted the wait on Blue; {blue['lost']} lost, {blue['unknown']} unknown"


main(case)
