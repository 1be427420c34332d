#!/usr/bin/python3 -B
# bug: witness-11, slow
"""P5, P28, P114, P275: a final total stays final, and `oldest_unfinished` is a second that is not final.
Of five collectors, c2 and c4 cannot reach each other for 10 s. Both reach etcd and the rest. --control cuts nothing."""
import time
from rig.fault_case import CONTROL, World, main


def play(case):
    def report(c):
        return case.get(c, "report", carrier="Blue", start=case.t0, end=case.t0 + 5)

    case.final_through(8)
    if any(report(c)["total"]["state"] != "final" for c in case.collectors):
        raise RuntimeError("the total is not final")
    case.cut([] if CONTROL else case.between(["c2"], ["c4"]))
    time.sleep(10)
    said = []
    for c in case.collectors:
        again, status = report(c), case.get(c, "status")
        if again["total"]["state"] != "final" and not again["unavailable"]:
            said.append(
                f'{c} calls it {again["total"]["state"]}, with oldest_unfinished '
                f'{status["oldest_unfinished"] - case.t0} s from the first packet and '
                f'{len(status["holdups"])} holdups'
            )
    return not said, "; ".join(said) or "it is final everywhere"


main(play, World(sites=["ops", "south", "east", "west"], rate=100), collectors=5)
