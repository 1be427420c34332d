#!/usr/bin/python3 -B
# bug: disks-4, slow
"""P17, P144, P237: "Emptying the whole folder of one collector is safe", and it catches up unasked. Each
collector's folder is emptied in turn while it runs. The next follows only after 20 s, and once every status shows
nothing catching up and a failure to spare.
--control stops each collector for the emptying."""
import os
import signal
import time
from rig.disk_case import CONTROL, main, rows, say
from rig.disk_cluster import sh

os.environ.update(SPEED="25", SPAN="6000")  # An old capture is played fast, so that a page is soon sealed.


def is_whole(rig):
    return rig.settled() and all(rig.get(name, "status")["margin"]["collectors"] == 1 for name in rig.collectors)


def case(rig):
    rig.up(age=7200)

    def packs(name):
        return len(list(rig.data(name).glob("results/*/seconds_*")))

    assert rig.wait(lambda: all(map(packs, rig.collectors)), 200), "no page was sealed"
    end = rig.get("c1", "status")["oldest_unfinished"]
    for name in rig.probes:
        rig.kill(name, signal.SIGTERM)

    def final(name):
        return rows(rig, name, start=rig.t0 + 2, end=end, state="final")

    before = final("c1")[0]
    assert before
    for name in rig.collectors:
        had = packs(name)
        if CONTROL:
            rig.kill(name)
        sh(f"rm -rf {rig.data(name)}/*", False)
        if CONTROL:
            rig.start(name)
        time.sleep(20)
        if rig.proc[name].poll() is not None:  # A collector may stop when it notices, as long as it then starts afresh.
            rig.start(name)
        if not rig.wait(lambda: is_whole(rig), 30):
            return False, f"{name} has not caught up 50 s after it was emptied: {rig.get(name, 'status')['problems']}"
        say(
            f"{name} has {packs(name)} of its {had} packs, and the status has the problems",
            rig.get(name, "status")["problems"],
        )
    final("c1")
    time.sleep(5)
    after, named = final("c1")
    return (
        after == before,
        f"{len(after)} of {len(before)} final rows are left; unavailable {named[:2]}; problems "
        f"{rig.get('c1', 'status')['problems'][:1]}",
    )


main(case, sites="hh", rate=50, disk_mib=300)
