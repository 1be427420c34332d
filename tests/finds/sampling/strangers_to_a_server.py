#!/usr/bin/python3 -B
# bug: mason-11
"""At 1 in 4, the WAN drops all 200 datagrams a second that one host sends to a server. Another host reaches that server
twice a second by an untapped way out. Hardly any drop is lost. --control: that host sends to another server."""
from rig.steady_lanes import CONTROL, Net, carry, main, steady, total


def body():
    n = Net(seconds=30, one_in=4)
    steady(n, "a-h1 b-h1", 1000)
    n.background("b-h1 a-h1", pps=50)
    for k, t in enumerate(n.times(200)):
        carry(n, t, "a-h1", "10.1.0.20", "10.2.0.20", 30000 + k % 10, 514, n.random.randbytes(64), ident=k)
    server = ("10.2.0.21", 31000, 515) if CONTROL else ("10.2.0.20", 31000, 514)
    for k, t in enumerate(n.times(2)):
        carry(n, t, "b-h1", "10.1.5.20", *server, n.random.randbytes(64), ident=k)
    got = total(n.rows(), flow=lambda flow: flow["dst_port"] == 514)
    return got["lost"] < 0.9 * got["sent"], f"all were dropped; wan says {got}"


main(body)
