#!/usr/bin/python3 -B
# bug: chaos-9, slow
"""P108, P279, P34: while nothing can turn final, a busy second has a provisional row or is named.
c2's disk is put back by 6 s while c1 is down, and readers poll /paths. In --control c2 only restarts."""
import threading
import time
from rig.fault_case import CONTROL, World, main
from rig.check_record import named


def play(case):
    mute, answers, end = {}, [], case.t0 + 50

    def read(collector):
        while time.time() < end:
            now = int(time.time())
            answer = case.get(collector, "paths", segment="wan", start=now - 9, end=now - 2)
            if answer and not answer["next"]:
                answers.append(len(answer["rows"]))
                have = {(row["src_site"], row["dst_site"], row["time"]) for row in answer["rows"]}
                for key in {
                    ("ops", b, t) for b in case.sites[1:] for t in range(max(now - 9, case.t0 + 1), now - 2)
                } - have:
                    if not named(answer, key, key[2], key[2] + 1):
                        mute.setdefault(key, []).append(time.time())

    case.until(4)
    readers = [threading.Thread(target=read, args=[c]) for c in case.collectors]
    [reader.start() for reader in readers]
    case.snapshot("c2")
    case.until(10)
    case.kill("c2")
    if not CONTROL:
        case.put_back("c2")
    case.until(12)
    case.kill("c1")
    case.until(13)
    case.start("c2")
    [reader.join() for reader in readers]
    longest = max([x[-1] - x[0] for x in mute.values()] or [0])
    return (
        sum(answers) > 1000 and not mute,
        f"in {len(answers)} answers, {len(mute)} busy seconds of a path had no row and were not named, for up "
        f"to {longest:.1f} s",
    )


world = World(sites=["ops", "south", "east", "west", "port"], rate=2000, link_mbps=2000)
world.groups, world.senders = [], ["ops"]
main(play, world)
