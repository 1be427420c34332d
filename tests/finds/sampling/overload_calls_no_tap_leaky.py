#!/usr/bin/python3 -B
# bug: lockman-8, slow
"""P42, P47, P246, P277: overload costs samples, and never blames a healthy tap or hides a carrier's loss.

ops has two edges and one hand-off. Its WAN from north loses 10%. A busy lane between two other sites overloads the
collector while that shares a core with busy neighbours, until it asks for fewer samples. --control: none.
"""

import collections
import os
import subprocess
import time
from pathlib import Path

from rig.prometheus import CONTROL, World, main


class TwoEdges(World):
    def __init__(self):
        super().__init__(sites=["north", "ops", "east", "west"])
        self.probes = ["north-blue", "ops-blue", "ops-e1", "ops-e2", "east-blue", "west-blue"]
        self.spokes, self.groups, self.labels = set(), [], []

    def file(self):
        text = super().file().split("[[watch]]")[0]
        for edge in "E1", "E2":
            text = text.replace(f'position = "handoff"\ncarrier = "{edge}"', 'position = "edge"')
        return text

    def plan(self, t0, seconds):
        lines = [f"T 1 {t0}", "L 1 1000"]

        def flow(way, rate, host):
            a, b = (self.number[self.probes[probe].split("-")[0]] for probe in (way[0], way[-1]))
            lines.append(f"F 0 17 0 0 0 0 {rate}")
            for hop, probe in enumerate(way):
                step = (way[hop - 1], probe) if hop else ()
                delay = 10**7 if set(step) in ({0, 1}, {4, 5}) else 10**5
                ends = f"10.{a}.0.{host} 4000 10.{b}.0.{host + 100} 5000"
                lines.append(f"N {hop - 1} {probe} {64 - hop} {int(step == (0, 1))} {delay} 20000 {ends}")

        for host in range(1, 9):
            flow([0, 1, 2 + host % 2], 16, host)
            flow([2 + host % 2, 1, 0], 10, host)
            flow([4, 5], 12000, host)
        for probe in range(len(self.probes)):
            flow([probe], 400, 99)
        return "\n".join(lines) + "\n"


def overload(case):
    """The threads that match get a few percent of one core."""
    cores, process = os.sched_getaffinity(0), Path(f"/proc/{case.proc['c1'].pid}")

    def place(where):
        for thread in (process / "task").iterdir():
            if (thread / "comm").read_text() == "compute\n":
                os.sched_setaffinity(int(thread.name), where)

    place({max(cores)})
    busy = ["taskset", "-c", str(max(cores)), "sh", "-c", "while :; do :; done"]
    neighbours = [subprocess.Popen(busy, start_new_session=True) for _ in range(40)]
    thinned = case.wait(lambda: "is overloaded" in (case.out / "logs" / "c1.log").read_text(), 55)
    time.sleep(12 * thinned)
    for neighbour in neighbours:
        neighbour.kill()
    place(cores)
    assert thinned, "the collector was not overloaded: " + (case.out / "logs" / "c1.log").read_text()[-1500:]


def play(case):
    case.final_through(4)
    case.until(30) if CONTROL else overload(case)
    end = int(time.time()) + 5
    case.wait(lambda: ((case.get("c1", "status") or {}).get("oldest_unfinished") or 0) > end, 120)
    rows = case.rows("paths", start=case.t0 + 2, end=end, src_site="north", segment="wan", state="final")
    rows = [row for row in rows if CONTROL or row["one_in"] > 1]
    assert len(rows) > 5, "too few seconds were thinned"
    counts = {field: sum(row[field] for row in rows) for field in ("sent", "lost", "unknown")}
    reasons = collections.Counter(f"{x['reason']} {x['probe']}" for row in rows for x in row["unknown_because"])
    incidents = [one["summary"] for one in case.get("c1", "incidents", start=case.t0 + 2, end=end)["incidents"]]
    saw = f"{len(rows)} s at 1 in {sorted({row['one_in'] for row in rows})}: {counts} {dict(reasons)} {incidents}"
    return not any(reason.startswith("tap_missed_packets") for reason in reasons), saw


main(play, TwoEdges(), collectors=1, disk_mib=2048)
