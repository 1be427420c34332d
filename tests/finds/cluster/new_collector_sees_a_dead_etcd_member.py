#!/usr/bin/python3 -B
# bug: chaos-10, slow
"""P237: the status shows a dead etcd member, and the failures to spare.
One etcd member is frozen, and 8 s later a collector is restarted. --control restarts nothing."""
import signal
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    case.pause("e3")

    def spare():
        return (case.get("c1", "status", 3) or {"margin": {}})["margin"].get("etcd_members")

    if not case.wait(lambda: spare() == 0, 40):
        return False, "the frozen member was never shown"
    if not CONTROL:
        case.kill("c1", signal.SIGTERM)
        case.start("c1")
    seen, end = [], time.time() + 25
    while time.time() < end:
        seen.append((time.time(), spare()))
        time.sleep(0.1)
    wrong = [at for at, number in seen if number and number > 0]
    return (
        not wrong and seen[-1][1] == 0,
        f"{len(wrong)} answers over {wrong[-1] - wrong[0] if wrong else 0:.1f} s gave a member to spare, with "
        "one of three frozen",
    )


main(play, World(sites=["ops", "south"], rate=100))
