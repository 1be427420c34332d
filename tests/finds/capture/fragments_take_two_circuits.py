#!/usr/bin/python3 -B
# bug: porter-1
"""Two named circuits. The router balances by ports, so first fragments take Blue and the rest Red. Red's far probe
stops at 10 s. Nothing is lost, but every later datagram is a final loss on Blue. --control: the same with no
`circuit` names. --live: a cluster."""
from rig.two_sites import CONTROL, Net, main, total, udp


def body():
    names = {"a-h1": "Blue", "b-h1": "Blue", "a-h2": "Red", "b-h2": "Red"}
    n = Net("a-h1 a-h2 b-h1 b-h2", carriers=names, circuits={} if CONTROL else names)
    for port, way in enumerate(("b-h1 a-h1", "a-h2 b-h2", "b-h2 a-h2"), 5000):
        n.background(way, port=port)
    for k, t in enumerate(n.times(50)):
        for hand, piece in enumerate(
            udp("10.1.0.1", "10.2.0.1", 40000, 7000, n.random.randbytes(2000), ident=k, mtu=1500), 1
        ):
            n.see(f"a-h{hand}", t, [piece])
            n.see(f"b-h{hand}", t + 0.01 + hand / 1000, [piece])
    n.frames["b-h2"] = [one for one in n.frames["b-h2"] if one[0] < 10]
    got = total(n.rows(), flow=lambda f: f["dst_port"] == 7000)
    assert got["delivered"] > 100
    return got["lost"], f"none was lost; wan says {got}"


main(body)
