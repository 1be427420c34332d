#!/usr/bin/python3 -B
# bug: lockman-4, slow
"""P7, P69: path_delay_p50_seconds and _p99_ are those of this minute and the last, within their error, or absent.

A path has 50 ms more delay for its first 20 s. Then all collectors are killed and started. --control: they are not.
"""

import re

from rig.prometheus import CONTROL, World, fetch, main


def gauge(case, name):
    pattern = rf'^sojourn_path_delay_{name}_seconds\{{src_site="east",dst_site="ops",segment="wan".*\}} (\S+)'
    texts = [fetch(case.ip[collector], "/metrics")[1].decode() for collector in case.collectors]
    return max((round(float(x) * 1000, 3) for text in texts for x in re.findall(pattern, text, re.M)), default=None)


def play(case):
    case.final_through(22)
    if not CONTROL:
        for name in case.collectors:
            case.kill(name)
        for name in case.collectors:
            case.start(name)
    case.final_through(36)
    p99, error = gauge(case, "p99"), gauge(case, "percentile_error")
    row = case.rows("paths", src_site="east", segment="wan", start=case.t0, end=case.t0 + 36, step="all")[0]
    true = row["delay_us"]["p99"] / 1000
    saw = f"the rows' p99 is {true} ms; the gauge says {p99} ms, within {error} ms"
    return p99 is None or abs(p99 - true) <= error + 1, saw


world = World(sites=["ops", "east"], rate=100)
world.spells = [("east-blue", "ops-blue", 0, 20, 0, 50)]
main(play, world, disk_mib=1024)
