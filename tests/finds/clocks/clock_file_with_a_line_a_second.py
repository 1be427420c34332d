#!/usr/bin/python3 -B
# bug: gleaner-4, slow, open
"""Two stream probes have perfect clocks, and clock files with a line a second, each good to 90 µs. That sums to under
198 µs, so no row may be degraded. --control: the lines are good to 20 µs. --long runs for 100 s."""
import sys

from rig.clocked_wan import CONTROL, Net, main, timed


def case():
    way = "north-red ops-red"
    net = Net({"north": [], "ops": []}, way, default="file", seconds=100 if "--long" in sys.argv else 20)
    net.file_every = 1
    for probe in net.reading:
        net.reading[probe] = lambda _: (0, 20e-6 if CONTROL else 90e-6)
    net.both_ways(way)
    delays = timed([row for row in net.live() if row["time"] > net.t0 + 7], segment="wan", src_site="north")
    assert delays
    bad, bounds = sum(one["degraded"] for one in delays), [round(one["error_bound"]) for one in delays[::10]]
    return bad, f"{bad} of {len(delays)} rows are degraded; every tenth bound: {bounds}"


main(case)
