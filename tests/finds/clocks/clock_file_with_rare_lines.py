#!/usr/bin/python3 -B
# bug: plumb-4, slow, open
"""True clock files, good to 50 µs, with a line every 8 s, give degraded rows. --control: a line a second."""
import os
import threading
import time

from rig.clocked_wan import CONTROL, Net, OPEN, main, timed


def case():
    n = Net({"north": [], "ops": []}, "north-red ops-red", default="file", seconds=30)
    n.reading = {}

    def write():
        while n in OPEN:
            for p in n.frames:
                t = time.time()
                open(n.dir + "/x", "w").write("sojourn-clock-1 0 0.00005 %.6f %.6f\n" % (t, t + 30))
                os.rename(n.dir + "/x", f"{n.dir}/{p}.clock")
            time.sleep(1 if CONTROL else 8)

    threading.Thread(target=write, daemon=True).start()
    n.flow("north-red ops-red")
    d = timed([r for r in n.live() if r["time"] >= n.t0 + 3], segment="wan")
    bad = sum(x["degraded"] for x in d)
    return bad, f"{bad} of {len(d)} rows are degraded"


main(case)
