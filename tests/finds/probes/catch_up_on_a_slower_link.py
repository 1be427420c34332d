#!/usr/bin/python3 -B
# bug: courier-6, slow, open
"""P13, P82, P141: catch-up stays under 1% of the link_mbps that is in force.

north's 2,000 Mb/s link fails. The operator applies link_mbps = 20 for its stand-in, and 10 s later north is back.
This is done three times. --control: the file is applied before the cut.
"""


from rig.fault_case import CONTROL, World, main
from rig.link_meter import Meter


def play(case):
    meter = Meter(case, "north")
    meter.link_mbps = 20
    usual, busiest = case.config.read_text(), []
    thinner = "link_mbps = 20".join(usual.rsplit("link_mbps = 2000", 1))
    for at in (3, 31, 59):
        case.until(at)
        if CONTROL:
            case.apply(thinner)
        case.until(at + 5)
        case.cut(link := case.between(["north-e", "north-red"], case.collectors))
        if not CONTROL:
            case.apply(thinner)
        case.until(at + 16)
        case.cut(link, False)
        case.until(at + 21)
        busiest.append(meter.percent(case.t0 + at + 16, case.t0 + at + 21)[1])
        case.apply(usual)
    return max(busiest) <= 1, f"in the busiest 100 ms of each return, reports took {busiest}% of the link"


main(play, World(sites=["ops", "north"], rate=2000, link_mbps=2000), disk_mib=1024)
