#!/usr/bin/python3 -B
# bug: lockman-7, slow
"""P237: the status and the alerts show when no failure is left to spare.

c1 and c2 are cut off from etcd. The operator asks how many collectors may fail, and stops c3. --control: no cut.
"""

import re
import signal

from rig.prometheus import CONTROL, World, fetch, main


def play(case):
    case.final_through(2)
    if not CONTROL:
        case.cut(case.between(["c1", "c2"], case.etcd))
    case.final_through(20)
    spare = [case.get(name, "status")["margin"]["collectors"] for name in case.collectors]
    texts = [fetch(case.ip[name], "/metrics")[1].decode() for name in case.collectors]
    ready = [int(re.search(r"^sojourn_collector_ready\S* (\d+)", text, re.M)[1]) for text in texts]
    case.kill("c3", signal.SIGTERM)
    case.until(50)
    rows = case.rows("paths", start=case.t0 + 33, end=case.t0 + 38, state="final")
    saw = f"the collectors gave {spare} to spare, and {ready} as ready; without c3, {len(rows)} rows turned final"
    return bool(rows) or max(spare) < 1, saw


main(play, World(sites=["east", "west"], rate=50), disk_mib=1024)
