#!/usr/bin/python3 -B
# bug: courier-9, slow
"""P237: the status and the alerts show when no failure is left to spare.

The link between c1 and c2 is cut. The operator asks c3 how many collectors may fail, and stops it. --control: no cut.
"""

import re
import signal

from rig.fault_case import CONTROL, World, fetch, main


def play(case):
    case.final_through(2)
    if not CONTROL:
        case.cut(case.between(["c1"], ["c2"]))
    case.final_through(25)
    spare = case.get("c3", "status")["margin"]["collectors"]
    texts = [fetch(case.ip[name], "/metrics")[1].decode() for name in case.collectors]
    short = min(int(re.search(r"^sojourn_cluster_shards_short_of_copies (\d+)", text, re.M)[1]) for text in texts)
    case.kill("c3", signal.SIGTERM)
    case.until(55)
    rows = case.rows("paths", start=case.t0 + 38, end=case.t0 + 43, state="final")
    saw = f"c3 gave {spare} to spare, and the alert's input was {short}; without c3, {len(rows)} rows turned final"
    return bool(rows) or (spare < 1 and short > 0), saw


main(play, World(sites=["east", "west"], rate=50), disk_mib=1024)
