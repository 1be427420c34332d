#!/usr/bin/python3 -B
# bug: witness-1, slow
"""P112, P106, P279: `last` ends at the newest results, and the matrix is at most 2.5 s old, or the answer says that
it is behind. c2 is frozen for 20 s, in which a path fails for good. It is asked just before it wakes, and for 3 s
after. --control freezes nothing."""
import concurrent.futures
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    def paths():
        page = case.get("c2", "paths", last=5, segment="wan", src_site="east")
        return "paths", max([row["time"] + 1 for row in page["rows"]], default=0), page["unavailable"], time.time()

    def matrix():
        page = case.get("c2", "matrix")
        return "matrix", page["end"], page["unavailable"], time.time()

    case.until(8)
    stale = []
    for _ in range(1 if CONTROL else 3):
        CONTROL or case.pause("c2")
        time.sleep(20)
        newest = case.get("c1", "status")["newest_final"]
        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            asked = []
            for i in range(30):
                asked += [pool.submit(paths), pool.submit(matrix)]
                time.sleep(0.1)
                if i == 0:
                    case.resume("c2")
                    woke = time.time()
        if stale := [
            (what, newest + 1 - end, at - woke)
            for what, end, named, at in (one.result() for one in asked)
            if not named and end < newest - 8
        ]:
            break
    return not stale, f"{len(stale)} of 60 answers were old with nothing named" + (
        f": {sorted({s[0] for s in stale})}, by {max(s[1] for s in stale)} s, until "
        f"{max(s[2] for s in stale):.1f} s after it woke"
        if stale
        else ""
    )


world = World(sites=["ops", "east"], rate=300)
world.spells = [("east-blue", "ops-blue", 10, 90, 10000, 0)]
main(play, world)
