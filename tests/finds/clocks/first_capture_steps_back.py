#!/usr/bin/python3 -B
# bug: thatcher-10
"""Two captures of a one-way feed, with no clock source. The first one's clock steps back by 10 s. Nothing is dropped,
and `analyze A B` loses a quarter of the packets. --control: the second one's clock steps instead."""
from rig.flapping_taps import CONTROL, Net, main, total


def body():
    n = Net(seconds=30)
    n.background("a-h1 b-h1", pps=50, hops=2)
    n.error["b-h1" if CONTROL else "a-h1"] = lambda t: -10 * (t > 15.3)
    n.write()
    got = total(n.run_analyze(f"{n.dir}/a-h1.pcap", f"{n.dir}/b-h1.pcap"))
    assert got["delivered"] > 500
    return got["lost"], f"every packet arrived; wan says {got}"


main(body)
