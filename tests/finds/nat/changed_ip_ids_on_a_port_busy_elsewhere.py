#!/usr/bin/python3 -B
# bug: chandler-6, slow
"""At 1 in 16, a device changes the IP IDs of four hosts' logs to b, two a second each. Site a also sends 100 a second
to that port at site c. Some of the logs are lost, though all arrive. --control: c's have another port."""
from rig.two_interfaces import CONTROL, Net, main, total, udp


def body():
    n = Net("a-h1 b-h1 c-h1", seconds=30, one_in=16)
    n.background("a-h1 b-h1", pps=4000, port=7000)
    n.background("a-h1 c-h1", pps=100, port=515 if CONTROL else 514)
    for host in range(20, 24):
        for k, t in enumerate(n.times(2)):
            log = f"10.1.0.{host}", f"10.2.0.{host}", 40000, 514, n.random.randbytes(40)
            n.see("a-h1", t, udp(*log, ident=k + 1))
            n.see("b-h1", t + 0.01, udp(*log, ident=n.random.randrange(65536)))
    got = total([row for row in n.rows() if row["dst_site"] == "b"], flow=lambda flow: flow["dst_port"] == 514)
    assert got["sent"] > 5
    return got["lost"], f"every log arrived; wan says {got}"


main(body)
