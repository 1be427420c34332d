#!/usr/bin/python3 -B
# bug: capture-2, slow
"""A probe's clock source is an hour behind for its first 5 s after a restart, and right from then on.

With --running there is no restart: the source is behind for 65 s, and is then mended. --control keeps it right.
With --honest the source says "100 s behind, give or take 200 s", and the collector takes 1.5 s to answer after the
restart. The probe may distrust the source for a minute, so rows are judged from 70 s after the mend. """
import threading
import os
import signal
import sys
import time

from rig.veth_probes import CONTROL, DECLARED, Flow, main, network, plain, total

RUNNING, HONEST = "--running" in sys.argv, "--honest" in sys.argv
RIGHT = "0 0.00002"
WRONG = RIGHT if CONTROL else "-100 200" if HONEST else "-3600 0.00002"


def test(rig):
    reading = [RIGHT]

    def write_clock():
        while os.path.isdir(rig.dir):
            now = time.time()
            with open(f"{rig.dir}/clock.new", "w") as file:
                file.write(f"sojourn-clock-1 {reading[0]} {now} {now + 3}\n")
            os.rename(f"{rig.dir}/clock.new", f"{rig.dir}/clock")
            if done.wait(0.2):
                return

    done = threading.Event()
    threading.Thread(target=write_clock, daemon=True).start()
    rig.up(network(clocks=(DECLARED, f'{{ source = "file", path = "{rig.dir}/clock" }}')))
    rig.tap("near"), rig.tap("far")
    rig.probe("a1", "--interface", "near")
    rig.probe("b1", "--interface", "far")
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")

    def spoil():
        return reading.__setitem__(0, WRONG)

    def mend():
        return reading.__setitem__(0, RIGHT)

    def restart():
        return (rig.probes["b1"].wait(), rig.probe("b1", "--interface", "far"))

    events = (
        [(5, spoil), (70, mend)] if RUNNING else [(5, rig.probes["b1"].terminate), (7, spoil), (8, restart), (13, mend)]
    )
    mended = events[-1][0]
    if HONEST:
        pid = rig.cluster["collectors"][0]["pid"]
        events += [(7.9, lambda: os.kill(pid, signal.SIGSTOP)), (9.5, lambda: os.kill(pid, signal.SIGCONT))]
    flows = [
        Flow("out", plain("10.1.0.1", "10.2.0.1", 5000), 100, ["near"], ["far"]),
        Flow("back", plain("10.2.0.1", "10.1.0.1", 5000), 100, ["far"], ["near"]),
    ]
    start = rig.play(flows, mended + 88, events)
    rows = rig.rows(start + mended + 70, start + mended + 78, patience=0, must=False)
    status = next(p for p in rig.get("status")["probes"] if p["name"] == "b1")
    done.set()
    final = [row for row in rows if row["state"] == "final"]
    return total(final)["delivered"] < 700, (
        f"70 s after the source was mended, {len(final)} of 8 seconds are final, with "
        f"{total(final)['delivered']} of 800 "
        f"packets delivered; b1 last reported {time.time() - status['reported_through']:.0f} s ago, its state is "
        f"{status['state']!r} and its clock problem {status['clock']['problem']!r}"
    )


main(test)
