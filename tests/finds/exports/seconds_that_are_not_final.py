#!/usr/bin/python3 -B
# bug: outlets-6, slow
"""P224, P120, P279: `export` of a period that has just ended leaves out its last second, with exit 0 and no warning.

A timer exports each 5 s of a healthy path 0.1 s after they end, and tries again at once while the command fails.
--control: it runs 4 s after they end.
"""

import time

from rig.ipfix import records
from rig.replayed_cluster import CONTROL, Live, main, network, wait_for


def test(rig):
    rig.start(
        network({"north": {"north-h": "Blue"}, "ops": {"ops-h": "Blue"}}).replace("matching.loss_wait_ms = 500\n", ""),
        3,
    )
    Live(rig, lambda now, live: live.send(now, "north-h", "ops-h", "10.1.0.1", "10.2.0.1"))
    began = int(time.time())
    wait_for(lambda: len(rig.pages(start=began, end=began + 99, state="final", segment="wan")[0]) > 5)
    first, short, file = int(time.time()), 0, rig.folder / "rows.ipfix"
    for start in range(first, first + 30, 5):
        time.sleep(max(0, start + 5 + (4 if CONTROL else 0.1) - time.time()))
        kind = "flow" if start % 2 else "path"

        def export():
            return rig.cli("export", "--to", file, "--rows", kind, "--start", start, "--end", start + 5)

        done = wait_for(lambda: (one := export()).returncode == 0 and one, 30)
        count = len({record[152] for record in records(file.read_bytes())})
        print(
            f"{kind}s: exit 0 at {time.time() - start - 5:.2f} s after the end, {count} of 5 seconds, and it "
            f"said {done.stderr!r}"
        )
        short += count < 5
    wait_for(lambda: len(rig.pages("flows", start=first, end=first + 30, state="final", segment="end_to_end")[0]) == 30)
    return short > 0, f"{short} of 6 exports of a period that had ended lacked busy seconds, and exited 0"


main(test)
