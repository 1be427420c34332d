#!/usr/bin/python3 -B
# bug: chandler-7
"""A hub's balancer gives a one-way flow for b to a server at the hub. The hub's edge tap is dark for 6 s, and the
flow's packets of that time are lost, with no reason. --handoff: the hub's hand-off is dark instead. --control: none."""
import sys
from pathlib import Path

from rig.two_interfaces import CONTROL, Net, carry, main, steady, to_b


def body():
    n = Net("a-h1 c-h1 c-h2 c-e1 b-h1", seconds=16)
    for site in "ab":
        n.text = n.text.replace(f'name = "{site}"\n', f'name = "{site}"\nvia = ["c"]\n')
    Path(n.config).write_text(n.text)
    steady(n, "a-h1 c-h1 c-h2 b-h1", 50)
    for k, t in enumerate(n.times(50)):
        data = n.random.randbytes(64)
        carry(n, t, "a-h1 c-h1", "10.1.0.5", "10.2.0.5", 7000, 514, data, ident=k)
        carry(n, t + 0.006, "c-e1", "10.1.0.5", "10.3.0.5", 7000, 514, data, ident=k, ttl=62)
    tap = "c-h1" if "--handoff" in sys.argv else "c-e1"
    n.frames[tap] = [one for one in n.frames[tap] if CONTROL or not 5 < one[0] < 11]
    got = to_b(n)
    assert got["delivered"] > 700
    return got["lost"], f"every packet reached a server; wan says {got}"


main(body)
