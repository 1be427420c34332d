#!/usr/bin/python3 -B
"""P7, P69; docs/monitoring.md: the `max` of path_delay_p50_seconds over collectors is the median of this minute and
the last, within its error. The collector that leads a path is frozen for 5 s, during a spell of 9 s with 50 ms more
delay. --control freezes nothing."""
import re
from case import CONTROL, World, fetch, main


def gauges(case, name):
    found = {
        c: re.search(
            rf'^sojourn_path_{name}\{{src_site="east",dst_site="ops",segment="wan".*\}} (\S+)',
            fetch(case.ip[c], "/metrics")[1].decode(),
            re.M,
        )
        for c in case.collectors
    }
    return {c: round(float(m[1]) * 1000, 3) for c, m in found.items() if m}


def play(case):
    case.until(8)
    counts = gauges(case, "delivered_packets_total")
    leader = max(counts, key=counts.get)
    case.until(13)
    CONTROL or case.pause(leader)
    case.until(18)
    case.resume(leader)
    case.final_through(34)
    end = 34
    if not CONTROL and not gauges(case, "delay_p50_seconds"):
        # No collector has the whole period, so none may give a figure. It must be back once one has.
        case.final_through(end := 150)
    medians, error = gauges(case, "delay_p50_seconds"), max(gauges(case, "delay_percentile_error_seconds").values())
    delay = case.rows("paths", src_site="east", segment="wan", start=case.t0, end=case.t0 + end, step="all")[0][
        "delay_us"
    ]
    return (
        abs(max(medians.values()) - delay["p50"] / 1000) <= error + 1,
        f'the rows\' median is {delay["p50"] / 1000} ms; the gauges say {medians} ms, within {error} ms',
    )


world = World(sites=["ops", "east"], rate=300)
world.spells = [("east-blue", "ops-blue", 10, 9, 0, 50)]
main(play, world)
