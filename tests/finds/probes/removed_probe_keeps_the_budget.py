#!/usr/bin/python3 -B
# bug: courier-5, slow, open
"""P13, P82: a site's reports stay under 1% of its link, catch-up included.

One of north's two probes is taken out of the network file, and left running. 35 s later north is cut off for 12 s.
--control: the file stays as it is.
"""

import re
import time

from rig.fault_case import CONTROL, World, main
from rig.link_meter import Meter


def play(case):
    meter = Meter(case, "north")
    case.until(3)
    if not CONTROL:
        case.apply(re.sub(r'\[\[probe\]\]\nname = "north-e"[^[]*', "", case.config.read_text()))
    case.until(38)
    case.cut(link := case.between(["north-e", "north-red"], case.collectors))
    case.until(50)
    case.cut(link, False)
    case.until(61)
    mean, most = meter.percent(case.t0 + 53, time.time())
    return most <= 1, f"reports took {mean}% of the link for 8 s, and {most}% in the busiest 100 ms"


main(play, World(sites=["ops", "north"], rate=2000, link_mbps=50), disk_mib=1024)
