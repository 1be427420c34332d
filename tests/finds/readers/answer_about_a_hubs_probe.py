#!/usr/bin/python3 -B
# bug: chaos-16, slow
"""P108: an answer has a row for each second with traffic, or names the second.

north reaches ops through hub. Probes are paused in turn, so that their records come late, while a reader asks for the
rows of hub's hand-off to ops alone. --control pauses none."""

import threading
import time

from rig.fault_case import CONTROL, World, main

LATE = [["north-red"], ["north-red", "north-e"], ["hub-red"], ["north-red", "hub-red"], ["hub-blue"]] * 2


def unnamed_seconds(case):
    end = int(time.time()) - 3
    start = max(end - 8, case.t0 + 1)
    page = case.get("c1", "paths", start=start, end=end, src_site="north", dst_site="ops", **{"from": "hub-blue"})
    missing = set(range(start, end)) - {row["time"] for row in page["rows"] if row["segment"] == "leg"}
    for gap in page["omissions"]:
        for span in gap["times"] or [{"start": start, "end": end}]:
            missing -= set(range(span["start"], span["end"]))
    return {second - case.t0 for second in missing}


def play(case):
    def pause_in_turn():
        for names in LATE:
            for name in [] if CONTROL else names:
                case.pause(name)
            time.sleep(6)
            for name in names:
                case.resume(name)
            time.sleep(3)

    case.until(6)
    faults, answers, wrong = threading.Thread(target=pause_in_turn), 0, []
    faults.start()
    while faults.is_alive():
        answers += 1
        wrong += filter(None, [sorted(unnamed_seconds(case))])
        time.sleep(0.005)
    return not wrong, f"{len(wrong)} of {answers} answers lacked seconds unnamed: {wrong[:: len(wrong) // 12 + 1]}"


main(play, World(sites=["ops", "hub", "north"], rate=100))
