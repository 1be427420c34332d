#!/usr/bin/python3 -B
# bug: surveyor-5
"""A hub passes a group on to b and c, and every circuit is named. At 8 s it moves b's copy from Red to Blue, which is
dead. The hub's tap sees each packet enter that circuit, which leads to b alone. Yet Blue's leg has no row, the hub is
said to drop some, and the rest are unknown on the first leg. 0.7.0 has the loss on Blue's leg. --back: Red dies, Blue
takes over, and the group then goes back to Red. --control: the circuit that it moves to works. --live: a cluster."""
import sys

from rig.branching_journeys import CONTROL, Net, main, multicast, rows_of, send, table

BACK = "--back" in sys.argv


def to_b(t):
    if t < 6 or (t < 8 and not BACK):
        return "h-red2 b-red"
    if BACK and t < 8:
        return "h-blue b-blue"
    return "h-red2" + " b-red" * CONTROL if BACK else "h-blue" + " b-blue" * CONTROL


def case():
    probes = "a-red:a h-red1:a h-red2:b b-red:b h-blue:standby b-blue:standby h-red3:c c-red:c"
    n = Net({"a": ["h"], "b": ["h"], "c": ["h"], "h": []}, probes, more=multicast("b", "c"), seconds=20)
    flow = "10.1.0.20", "239.1.0.1", 40000, 7000
    send(n, flow, lambda t: f"a-red h-red1 {to_b(t)}, a-red h-red1 h-red3 c-red", 100, even=True)
    sums = table([r for r in rows_of(n) if not r["flow"] and r["dst_site"] == "b"])
    lost = sums["a", "b", "wan", "a-red"]["lost"]
    assert CONTROL or lost > 1000
    leg = sums["a", "b", "leg", "h-red2" if BACK else "h-blue"]["lost"]
    inside, first = sums["a", "b", "transit", "h-red1"]["lost"], sums["a", "b", "leg", "a-red"]["unknown"]
    line = f"the last leg dropped {lost}; it has {leg} lost, the hub {inside}, and the first leg {first} unknown"
    return leg < 0.9 * lost, line


main(case)
