#!/usr/bin/python3 -B
# bug: chaos-6, slow
"""P275, P5: a carrier's total that is called final must not change. Of six collectors in three zones, c1 is cut off
from the others while it is asked for a carrier's report on a finished period. The cut must fall inside a request,
so it is tried up to 12 times.
--control cuts nothing."""
import threading
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    def ask():
        return case.get("c1", "report", 60, carrier="Blue", start=case.t0 + 2, end=case.t0 + 14)

    def brief(report):
        return {k: report["total"][k] for k in ("state", "outcome", "sent", "lost", "outages", "coverage_percent")}

    case.final_through(18)
    before, seen, done = brief(ask()), [], threading.Event()

    def read():
        while not done.is_set():
            seen.extend(brief(report) for report in [ask()] if report)

    readers = [threading.Thread(target=read) for _ in range(3)]
    [reader.start() for reader in readers]
    pairs = [] if CONTROL else case.between(["c1"], case.collectors, "in")

    def wrong():
        return [total for total in seen if total["state"] == "final" and total != before]

    for _ in range(12):
        case.cut(pairs)
        time.sleep(2.5)
        case.cut(pairs, False)
        case.wait(case.settled, 8)
        time.sleep(0.5)
        if wrong():
            break
    done.set()
    [reader.join() for reader in readers]
    return (
        before["state"] == "final" and before["sent"] > 0 and not wrong(),
        f"the total was {before}; {len(wrong())} of {len(seen)} later ones were final and differed {wrong()[:1] or ''}",
    )


world = World(sites=["ops", "south", "east", "west", "port"], rate=200)
world.spells = [("ops-blue", f"{site}-blue", 5, 4, 10000, 0) for site in ("south", "east", "west", "port")]
main(play, world, collectors=6, zones=3)
