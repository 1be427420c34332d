#!/usr/bin/python3 -B
# bug: porter-7
"""`analyze A B` on a path of 1.6 s each way, which is within the loss wait. Nothing is lost, yet one direction is
wholly lost.
--control: 1.2 s each way."""
import os

from rig.two_sites import CONTROL, Net, main, total


def body():
    n = Net(seconds=14, clocks={"a-h1": 0, "b-h1": 0})
    n.error["b-h1"] = lambda t: float(os.environ.get("OFFSET", 30))
    for way in "a-h1 b-h1", "b-h1 a-h1":
        n.background(way, ms=1200 if CONTROL else float(os.environ.get("MS", 1600)), hops=4)
    n.write()
    rows = n.run_analyze(f"{n.dir}/a-h1.pcap", f"{n.dir}/b-h1.pcap")
    got = [total(rows, src=site) for site in "ab"]
    assert all(one["sent"] > 1000 for one in got)
    return any(one["lost"] for one in got), f"none was lost; wan says {got}"


main(body)
