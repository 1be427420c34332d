#!/usr/bin/python3 -B
# bug: sums-2
"""P217, P126: a watch's line says 100% available and `met` for time in which all of its own samples were lost.

The flow to port 7001 is dead for 120 s of 600, while the rest of its path works. The watch has only a threshold for
availability. The report is `breached`. The watch then gets another name, and nothing else changes.
--added has no watch at first, and adds it after the outage.
--control applies a file that changes only a comment.
"""

import sys
import time

from rig.replayed_cluster import CONTROL, T0, Traffic, main, network, wait_for

SITES = {"north": {"north-h": "Blue"}, "ops": {"ops-h": "Blue"}}
ADDED = "--added" in sys.argv


def watch(name):
    return f'[[watch]]\nname = "{name}"\ndst_port = 7001\n[[sla]]\nwatch = "{name}"\nmin_availability_percent = 99.9\n'


def test(rig):
    rig.start(network(SITES) + ("" if ADDED and not CONTROL else watch("tc")))
    traffic = Traffic()
    for tick in range(6000):
        at = tick / 10
        traffic.send(at, "north-h", "ops-h", "10.1.0.1", "10.2.0.1", lost=200 <= at < 320)
        traffic.send(at + 0.03, "north-h", "ops-h", "10.1.0.2", "10.2.0.1", port=443)
        traffic.send(at + 0.05, "ops-h", "north-h", "10.2.0.1", "10.1.0.2", port=443)
    rig.play(traffic, 0, 600)

    def read():
        report = rig.final_report(start=T0, end=T0 + 600, carrier="Blue")
        lines = [line for line in report["lines"] if line["watch"]]
        names = ("watch", "outcome", "lost", "sent", "availability_low_percent", "unavailable_seconds", "outages")
        print([{name: line[name] for name in names} for line in lines], "total:", report["total"]["outcome"])
        return report, lines

    read()
    rig.apply(network(SITES) + (watch("tc") + "# checked\n" if CONTROL else watch("telecommand")))
    wait_for(lambda: rig.get("status")["network_version"] == 2)
    time.sleep(2)
    report, lines = read()
    assert report["lines"], report
    # A line that leaves out the time before the watch, or is inconclusive about it, is right too.
    wrong = [line for line in lines if line["lost"] >= 1000 and line["availability_outcome"] == "met"]
    vanished = not ADDED and report["total"]["outcome"] in ("met", "no_threshold")
    line = (wrong or lines or [{}])[0]
    return wrong or vanished, (
        f"the watch was dead for 120 s of 600; its line has {line.get('lost')} of {line.get('sent')} lost, "
        "availability "
        f"{line.get('availability_low_percent')} to {line.get('availability_high_percent')}%, "
        f"{line.get('outages')} outages "
        f"and is {line.get('outcome')}; Blue's total is {report['total']['outcome']}"
    )


main(test)
