#!/usr/bin/env python3
"""etcd is rebuilt while e3 is away, and `recover` succeeds. Then e3 boots with its old folder, and c3, whose nearest
member it is, is restarted.

--control empties e3's folder before it returns.
"""
from rig import *


def test(folder):
    rig = Rig(folder, etcd=3)
    rig.launch()
    time.sleep(10)
    rig.stop("e3")
    rig.wipe("e1", "e2")
    rig.start("e1", "e2")
    rig.order("recover", must=True)
    rig.measures(40, "rows after recover")
    time.sleep(15)
    if CONTROL:
        rig.wipe("e3")
    rig.start("e3")
    time.sleep(15)
    rig.stop("c3", how=signal.SIGTERM)
    rig.start("c3")
    time.sleep(10)
    goes_on, problems = rig.measures(30, at="c1"), rig.problems()
    say("etcd's exit codes:", {name: rig.running[name].poll() for name in rig.etcd})
    if problems:
        rig.order("recover")
        time.sleep(5)
        say("after recover:", rig.problems())
    return bool(goes_on) and not problems, (
        f"with e3 back, rows {'went on turning' if goes_on else 'stopped turning'} final; problems: {problems}"
    )


main(test)
