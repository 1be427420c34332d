#!/usr/bin/python3 -B
"""Plays hours of traffic in minutes into a cluster whose results keep expiring, while its processes fail.

Every answer is held against the truth: a final row is right, and a row that is absent lies in a named omission.
expiring.py [--seed N] [--seconds N] [--collectors N] [--cap-kib N] [--hours-days X] [--sites ehh].
KEEP=folder keeps the record.
"""

import collections
import itertools
import json
import os
import random
import threading
import time
import traceback

from rig.disk_case import main, option, say, truth

SEED, SECONDS, CAP, SPEED = option("--seed", 1), option("--seconds", 240), option("--cap-kib", 0), 35
SPAN = SECONDS * SPEED
os.environ.update(SPEED=str(SPEED), SPAN=str(SPAN))
TABLES = (
    "[retention]\nflow_seconds_days = 0.0003\nflow_minutes_days = 0.0008\n"
    + f"path_hours_days = {option('--hours-days', 396.0)}\n"
    + f"disk_cap_gib = {CAP / 2**20:.8f}\n" * bool(CAP)
    + '[[watch]]\nname = "all"\ndst_port = 5000\n'
    + '[[sla]]\nmax_loss_percent = 5\n[[sla]]\nwatch = "all"\nmax_loss_percent = 5\n'
)


def path_of(row):
    return row["src_site"], row["dst_site"], row["segment"], row["from"]


def is_named(omissions, path, start, end):
    return any(
        (one["lanes"] is None or sorted(path[:2]) in map(sorted, one["lanes"]))
        and (one["times"] is None or any(t["start"] < end and start < t["end"] for t in one["times"]))
        for one in omissions
    )


class Check:
    def __init__(self, rig):
        self.rig, self.final, self.on = rig, rig.t0, True
        self.counts, self.wrong = collections.Counter(), collections.Counter()
        self.truth = truth(rig, rig.t0, rig.t0 + SPAN)
        self.record = open(rig.out / "record.jsonl", "w")
        self.sums = {
            path: [
                [0, *itertools.accumulate(self.truth.get((rig.t0 + t, *path), (0, 0))[i] for t in range(SPAN))]
                for i in (0, 1)
            ]
            for path in {key[1:] for key in self.truth}
        }

    def true(self, path, start, end):
        a, b = (min(max(t - self.rig.t0, 0), SPAN) for t in (start, end))
        sent, got = (one[b] - one[a] for one in self.sums[path])
        return sent, sent - got

    def fail(self, kind, *what):
        self.wrong[kind] += 1
        if self.wrong[kind] < 4:
            say("WRONG", kind, f"t0={self.rig.t0}", str(what)[:1500])

    def get(self, name, route, **ask):
        page = self.rig.get(name, route, 10, **ask)
        head = page and {key: value for key, value in page.items() if key != "rows"}
        self.record.write(json.dumps([time.time(), name, route, ask, head]) + "\n")
        return page

    def hold(self, kind, path, start, end, rows, *what):
        self.counts[kind] += 1
        sent, lost, unknown = (sum(row[count] for row in rows) for count in ("sent", "lost", "unknown"))
        true = self.true(path, start, end)
        slack = 30 if start < self.rig.t0 + 3 or end > self.rig.t0 + SPAN - 9 else 0
        if max(abs(sent - true[0]), lost - true[1], true[1] - lost - unknown, unknown - 5) > slack:
            self.fail(kind, path, start, end, (sent, lost), true, *what)

    def look(self, chance):
        rig, name = self.rig, chance.choice(self.rig.collectors)
        unit = chance.choice([1, 60, 60, 3600])
        start = chance.randint(rig.t0, self.final) // unit * unit
        end = start + unit * chance.randint(1, 2 if unit == 3600 else 40)
        final, ask = self.final, {"start": start, "end": end}
        if chance.random() < 0.25:
            report = self.get(name, "report", **ask)
            for line in report["lines"] if report else []:
                if line["state"] == "final" and line["from"]:
                    self.hold("report", path_of({**line, "segment": "wan"}), start, end, [line], name, line)
            return
        route, more = chance.choice(
            [("paths", {}), ("paths", {"by": "dscp"}), ("flows", {}), ("flows", {"watch": "all"})]
        )
        step = chance.choice(["all", unit, unit * chance.choice([2, 7])])
        if step == "all" and chance.random() < 0.4:
            more = {**more, "order": chance.choice(["loss", "delay", "variation"])}
        ask.update(more, step=step, limit=1000 if "order" in more else chance.choice([50, 10000]))
        ask.update(chance.choice([{}, {"state": "final"}]))
        rows, omissions, cursor = [], [], {}
        while cursor is not None:
            if not (page := self.get(name, route, **ask, **cursor)):
                return
            rows, omissions = rows + page["rows"], omissions + page["omissions"]
            cursor = page["next"] and {"cursor": page["next"]}
        served = collections.defaultdict(list)
        for row in rows:
            served[path_of(row), row["time"], row["time"] + row["seconds"]].append(row)
        for key, own in served.items():
            if route == "flows" and "order" in ask and key[1:] != (start, end):
                continue  # Each flow is ranked by a final part of its own.
            if all(row["state"] == "final" for row in own) and (route == "paths" or key[2] <= final):
                self.hold(route, *key, own, name, ask, omissions)
        spans = [(start, end)] if step == "all" else [(t, t + step) for t in range(start // step * step, end, step)]
        for path, span in itertools.product(self.sums, spans):
            if span[1] <= final and (path, *span) not in served and self.true(path, *span)[0]:
                self.counts["absent"] += 1
                if not is_named(omissions, path, *span):
                    return self.fail("unnamed", name, route, ask, path, span, len(rows), omissions)

    def follow(self, number):
        """The first keeps up, and learns how far all is final. The others rest until their rows have expired."""
        rig, chance = self.rig, random.Random(SEED + number)
        seen, omissions, cursor, quiet = set(), [], {}, 0
        while quiet < 4:
            page = self.get(chance.choice(rig.collectors), "stream", start=rig.t0, wait=1, limit=3000, **cursor)
            if not page:
                time.sleep(0.2)
                continue
            cursor, quiet = {"cursor": page["next"]}, quiet + (not self.on and not page["rows"])
            omissions += [o for o in page["omissions"] if o["kind"] == "expired" and o not in omissions]
            for row in page["rows"]:
                if (key := (row["time"], *path_of(row))) in seen:
                    self.fail("repeated", key)
                seen.add(key)
                if row["sent"]:
                    self.hold("stream", key[1:], key[0], key[0] + 1, [row], row)
            while number == 0 and self.final < rig.t0 + SPAN - 10:
                keys = [(self.final, *path) for path in self.sums]
                absent = [key for key in keys if key in self.truth and key not in seen]
                if not all(is_named(omissions, key[1:], key[0], key[0] + 1) for key in absent):
                    break
                self.final += 1
            time.sleep(50 if number and self.on and chance.random() < 0.05 else 0.1)
        for key in set(self.truth) - seen:
            self.counts["passed"] += 1
            if not is_named(omissions, key[1:], key[0], key[0] + 1):
                self.fail("skipped", number, key)

    def keep_looking(self, number):
        chance = random.Random(f"{SEED} {number}")
        while self.on:
            try:
                self.look(chance)
            except Exception:
                self.fail("harness", traceback.format_exc())
            time.sleep(0.05)


def strike(rig, chance):
    name, probe, member = (chance.choice(names) for names in (rig.collectors, rig.probes, rig.etcd))
    how = chance.choice(["kill", "power", "wipe", "wipe", "old", "pause", "cut", "probe", "etcd", "damage", "full"])
    length = chance.choice([1, 4, 12, 35])
    say(how, name, length)
    if how in ("cut", "probe"):
        pairs = rig.between([probe if how == "probe" else name], rig.collectors + rig.etcd)
        rig.cut(pairs), time.sleep(length), rig.cut(pairs, False)
    elif how == "pause":
        rig.pause(name), time.sleep(length), rig.resume(name)
    elif how == "full":
        rig.fill_disk(name), time.sleep(length), rig.fill_disk(name, False)
    else:
        name = member if how == "etcd" else name
        if how == "old":
            rig.snapshot(name), time.sleep(length + 4)
        rig.power_off(name) if how == "power" else rig.kill(name)
        {"wipe": rig.wipe, "old": rig.put_back, "damage": lambda n: rig.damage(n, chance, 10)}.get(how, str)(name)
        time.sleep(length if how in ("kill", "power") else 1)
        rig.start(name)
    time.sleep(2)
    return rig.wait(rig.settled, 90)


def case(rig):
    rig.up(age=SPAN + 3600)
    check, chance, end = Check(rig), random.Random(SEED), time.time() + SECONDS
    threads = [threading.Thread(target=job, args=[n]) for job in (check.follow, check.keep_looking) for n in (0, 1)]
    for thread in threads:
        thread.start()
    while time.time() < end:
        if not strike(rig, chance):
            check.fail("never caught up", rig.get("c1", "status")["collectors"], rig.get("c1", "status")["problems"])
            break
    rig.wait(lambda: (rig.get("c1", "status") or {}).get("oldest_unfinished", 0) is None, 90)
    check.on = False
    for thread in threads:
        thread.join(90)
    tiers = collections.Counter(file.name.split("_")[0] for file in rig.data("c1").glob("results/[0-9]*/*"))
    return not check.wrong, f"wrong: {dict(check.wrong)}; checked: {dict(check.counts)}; files: {dict(tiers)}"


if __name__ == "__main__":
    shape = {"sites": option("--sites", "hhh"), "collectors": option("--collectors", 3)}
    main(case, seed=SEED, rate=20, flows=3, disk_mib=1024, extra=TABLES, **shape)
