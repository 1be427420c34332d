#!/usr/bin/python3 -B
# bug: mason-13
"""Each packet is sent over two named circuits, from a site with no edge tap. Blue drops a tenth, and Red delivers all.
While Red's far tap is blind, Blue's drops are lost in `end_to_end`. --control: no `circuit` names. --live: a
cluster."""
from rig.steady_lanes import CONTROL, Net, main, total, udp


def body():
    names = {"a-h1": "Blue", "b-h1": "Blue", "a-h2": "Red", "b-h2": "Red"}
    n = Net("a-h1 a-h2 b-h1 b-h2", seconds=16, carriers=names, circuits={} if CONTROL else names)
    for k, t in enumerate(n.times(100)):
        packet = udp("10.1.0.10", "10.2.0.10", 20000, 5000, n.random.randbytes(64), ident=k)
        for hand, delay in (1, 0.01), (2, 0.05):
            n.see(f"a-h{hand}", t, packet)
            if hand == 2 or k % 10:
                n.see(f"b-h{hand}", t + delay, packet)
    n.frames["b-h2"] = [one for one in n.frames["b-h2"] if not 5 < one[0] < 10]
    got = total(n.rows(), "end_to_end")
    assert got["delivered"] > 1000
    return got["lost"], f"every packet arrived; end_to_end says {got}"


main(body)
