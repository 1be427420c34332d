#!/usr/bin/python3 -B
# bug: warden-5, slow
"""The network file is edited 70 times, and captures from two hours ago are then replayed.

--control: it is edited 5 times.
"""
import signal

from rig.restores_and_edits import edit_often, kinds, replay
from rig.live_cluster import CONTROL, Rig, main, mesh, wait_for


def test(folder):
    rig = Rig(folder, *mesh(["north", "ops"]))
    start = rig.launch() - 7200
    edit_often(rig, 5 if CONTROL else 70)
    rig.stop(*rig.probes(), how=signal.SIGTERM)
    codes, log = replay(rig, start, 20)
    period = {"start": start, "end": start + 20, "segment": "wan"}
    wait_for(lambda: rig.final(**period)[0], 35)
    answer = rig.get("paths", **period)
    warnings = [line for line in log.splitlines() if "warning" in line or "error" in line]
    return bool(answer["rows"] or kinds(answer) or any(codes) or warnings), (
        f"the probes exit {codes} with warnings {warnings}; {len(answer['rows'])} of 40 rows, omissions {kinds(answer)}"
    )


main(test)
