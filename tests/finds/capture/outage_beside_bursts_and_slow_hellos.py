#!/usr/bin/python3 -B
# bug: surveyor-8
"""The taps hear a hello every second, and a job talks both ways for half of each second. From 5 s on a steady flow to
another host is dropped. Most of that outage is `inconclusive`, though the far tap misses no hello. 0.7.0 has it all.
--control: 20 hellos a second. --live uses probes and collectors."""

from rig.branching_journeys import CONTROL, Net, main, reverse, rows_of, send, table

JOB, STEADY = ("10.1.0.10", "10.2.0.10", 40000, 7000), ("10.1.0.11", "10.2.0.11", 40001, 7001)


def case():
    n = Net({"a": [], "b": []}, "a-blue b-blue", seconds=30)
    for name, hellos in n.frames.items():
        n.frames[name] = hellos if CONTROL else hellos[::20]
    for start in range(30):
        send(n, JOB, "a-blue b-blue", 50, start + 0.1, start + 0.6)
        send(n, reverse(JOB), "b-blue a-blue", 50, start + 0.1, start + 0.6)
    send(n, STEADY, lambda t: "a-blue" + " b-blue" * (t < 5), 50, even=True)
    rows = [r for r in rows_of(n) if not r["flow"] and r["segment"] == "wan" and 10 <= r["time"] - n.t0 < 28]
    got = table(rows)["a", "b", "wan", "a-blue"]
    assert got["delivered"] > 300
    return got["lost"] < 890, f"900 were dropped; {got['lost']} are lost and {got['unknown']} unknown"


main(case)
