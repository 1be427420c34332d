#!/usr/bin/python3 -B
# bug: witness-5, slow
"""P7, P69; docs/monitoring.md: the `max` of path_delay_p50_seconds over collectors is the median of this minute and
the last, within its error. The collector that leads a path is frozen for 5 s, during a spell of 9 s with 50 ms more
delay. --control freezes nothing."""
import re
from rig.fault_case import CONTROL, World, fetch, main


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


def compare(case):
    """Whether the gauges are right, and what they say. None while there are none."""
    medians, errors = gauges(case, "delay_p50_seconds"), gauges(case, "delay_percentile_error_seconds")
    if not medians or not errors:
        return None
    newest = max(case.get(name, "status")["newest_final"] for name in case.collectors)
    ask = dict(src_site="east", segment="wan", start=(newest // 60 - 1) * 60, end=newest + 1, step="all")
    true, error = case.rows("paths", state="final", **ask)[0]["delay_us"]["p50"] / 1000, max(errors.values())
    saw = f"the rows' median is {true} ms; the gauges say {medians} ms, within {error} ms"
    return abs(max(medians.values()) - true) <= error + 1, saw


def play(case):
    case.until(8)
    counts = gauges(case, "delivered_packets_total")
    leader = max(counts, key=counts.get)
    case.until(13)
    CONTROL or case.pause(leader)
    case.until(18)
    case.resume(leader)
    # While no collector has the whole period, none may give a figure. Every one that is given must be right.
    for second in range(34, 160, 2):
        case.final_through(second)
        result = compare(case)
        if result and (not result[0] or CONTROL or second >= 150):
            return result
    return False, "the gauges did not return"


world = World(sites=["ops", "east"], rate=300)
world.spells = [("east-blue", "ops-blue", 10, 9, 0, 50)]
main(play, world)
