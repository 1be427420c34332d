#!/usr/bin/python3 -B
# bug: chandler-5, slow
"""The far capture has two interfaces, each with BFD. One brings all of a's lane and the other all of c's. The first is
dark for 5 s, and `analyze` calls what it misses lost. --control: c sends nothing."""
from rig.two_interfaces import CONTROL, Net, analyze_two_interfaces, is_bfd, main, total


def interface_of(t, frame):
    place = frame[29] - 1 if is_bfd(frame) else int(frame[27] == 3)
    return None if place == 0 and 5 < t < 10 else place


def body():
    n = Net("a-h1 c-h1 b-h1", seconds=16)
    n.background("a-h1 b-h1", pps=200)
    if not CONTROL:
        n.background("c-h1 b-h1", pps=20)
    got = total(analyze_two_interfaces(n, "b-h1", interface_of))
    assert got["delivered"] > 2000
    return got["lost"], f"every packet arrived; wan says {got}"


main(body)
