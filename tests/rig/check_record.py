#!/usr/bin/python3 -B
"""Checks the record of one run of load_with_faults.py against the truth and against itself: check_record.py OUT [KIND]

Each violation's name begins with the number of the promise. With KIND it prints more examples of those whose name
holds it."""

import bisect
import collections
import gzip
import json
import re
import struct
import sys
from pathlib import Path

COUNTS = ("sent", "delivered", "lost", "unknown", "duplicates", "repeats", "reordered")
FLOW = ("src", "dst", "proto", "src_port", "dst_port", "dscp")


def key_of(row):
    """(source, destination, segment, from, what), where what is None for a path, a number for a class, and a tuple
    for a flow."""
    flow = row["flow"]
    return (
        row["src_site"],
        row["dst_site"],
        row["segment"],
        row["from"],
        tuple(flow[k] for k in FLOW) if flow else -1 if row.get("dscp", 0) is None else row.get("dscp"),
    )


def kind_of(key):
    return "path" if key[4] is None else "flow" if isinstance(key[4], tuple) else "class"


def wanted(ask, key):
    if any(ask.get(name, value) != value for name, value in zip(("src_site", "dst_site", "segment", "from"), key)):
        return False
    f = key[4]
    return not isinstance(f, tuple) or (
        ("watch" not in ask or f[4] == 5001)
        and ask.get("dscp", f[5]) == f[5]
        and ask.get("proto", f[2]) == f[2]
        and ask.get("dst", f[1]) == f[1]
        and ask.get("port", f[4]) in f[3:5]
    )


def named(answer, key, start, end, ignore=()):
    """Whether the answer says that it may lack something of this lane and time."""
    return any(
        o["kind"] not in ignore
        and (o["lanes"] is None or sorted(key[:2]) in map(sorted, o["lanes"]))
        and (o["times"] is None or any((t["start"] or 0) < end and start < (t["end"] or 1 << 60) for t in o["times"]))
        for o in answer["omissions"]
    )


def ipfix(data):
    """Yields each record, as {(is Sojourn's own, element): bytes}."""
    templates, at = {}, 0
    while at + 16 <= len(data):
        end, at = at + struct.unpack_from(">H", data, at + 2)[0], at + 16
        while at < end <= len(data):
            number, size = struct.unpack_from(">HH", data, at)
            stop, at = at + size, at + 4
            while at + 4 <= stop:
                if number == 2:
                    (name, count), at, fields = struct.unpack_from(">HH", data, at), at + 4, []
                    for _ in range(count):
                        element, length = struct.unpack_from(">HH", data, at)
                        at += 8 if element >> 15 else 4
                        fields.append(((element >> 15, element & 32767), length))
                    templates[name] = fields
                    continue
                record = {}
                for element, length in templates[number]:
                    if length == 65535:
                        length, at = data[at], at + 1
                    record[element], at = data[at : at + length], at + length
                yield record
            at = stop
        at = end


class Checker:
    def __init__(self, out):
        self.out, self.found, self.seen = Path(out), collections.defaultdict(list), collections.Counter()
        self.events = [json.loads(line) for line in open(self.out / "events.jsonl")]
        last = {e["what"]: e for e in self.events}
        self.t0, self.t1, self.end = last["t0"]["t0"], last["t1"]["t1"], last["end"]
        self.world = json.loads((self.out / "world.json").read_text())
        self.truth = collections.defaultdict(
            dict
        )  # key -> second -> [sent, delivered, bytes, reordered, sum, min, max, p50, p99]
        for line in open(self.out / "truth.txt"):
            label, t, *v = map(int, line.split())
            *path, flow, _ = self.world["labels"][label]
            self.truth[(*path, tuple(flow))][t] = v
            for what in (None, flow[5]):
                o = self.truth[(*path, what)].get(t)
                self.truth[(*path, what)][t] = (
                    v
                    if not o
                    else [x + y for x, y in zip(o[:5], v)]
                    + [min([x[5] for x in (o, v) if x[1]] or [0]), max(o[6], v[6]), None, None]
                )
        self.faults, open_faults = [], []
        for e in self.events:
            if e["what"] == "fault":
                open_faults.append(e)
            elif e["what"] == "undone":
                first = next(x for x in open_faults if all(x[k] == e[k] for k in ("fault", "names", "rest")))
                open_faults.remove(first)
                if e["fault"] != "snapshot":
                    self.faults.append((first["at"], e["at"], e["fault"], e["names"], e["rest"]))
                    self.seen["faults"] += 1
        self.blind = collections.defaultdict(
            list
        )  # When each probe may truly have missed packets, or lost its reports.
        for start, end, fault, names, _ in self.faults:
            for name in set(names) & set(self.end["probes"]):
                if fault not in ("cut", "lossy", "stall", "full", "slow"):
                    wiped = [
                        e.get("acknowledged") or self.t0
                        for e in self.events
                        if e["what"] == "wipe" and e["name"] == name and start <= e["at"] <= end
                    ]
                    self.blind[name].append((min([start - 1.6] + wiped), end + 1.5))
        self.final = collections.defaultdict(dict)  # key -> second -> row
        self.final_at = {}  # (source, destination, segment, second) -> when a reader first had it as final
        self.answers = []

    def fail(self, what, head, key=None, t=None, detail=""):
        ask = (
            {k: v - self.t0 if k in ("start", "end") else v for k, v in head["ask"].items() if k != "cursor"}
            if head
            else ""
        )
        who = (
            f'{head["reader"]}@{head["collector"]} '
            f'{head["began"] - self.t0:.2f}..{head["ended"] - self.t0:.2f} {head["route"]} {ask}'
            if head
            else ""
        )
        self.found[what].append(f"{who} {key or ''} {'' if t is None else f't={t - self.t0}'} {detail}")

    def was_blind(self, probes, start, end):
        return any(a < end and start < b for p in probes for a, b in self.blind.get(p, ()))

    def involved(self, key):
        return [p for p in self.end["probes"] if p.split("-")[0] in key[:2] + ("hub",) * (key[2] in ("leg", "transit"))]

    def read(self):
        for path in sorted(self.out.glob("read-*.gz")):
            for line in gzip.open(path):
                head, body = line.split(b"\t", 1)
                head = json.loads(head)
                self.seen[f'answers {head["route"]}' if head["status"] == 200 else f'status {head["status"]}'] += 1
                if head["status"] != 200:
                    if head["status"] and head["status"] != 503:
                        self.fail(f'P106 status {head["status"]}', head, detail=body[:200])
                    continue
                answer = json.loads(body)
                if "rows" in answer:
                    rows, answer["rows"] = answer["rows"], []
                    for row in rows:
                        key, t = key_of(row), row["time"]
                        if row["state"] == "final" and head["ask"].get("step", 1) == 1:
                            first = self.final[key].setdefault(t, row)
                            if first is not row:
                                if first != row:
                                    self.fail(
                                        "P5 final row changed",
                                        head,
                                        key,
                                        t,
                                        {
                                            k: (first.get(k), row.get(k))
                                            for k in {*row, *first}
                                            if first.get(k) != row.get(k)
                                        },
                                    )
                                row = first
                            group = (*key[:3], t)
                            self.final_at[group] = min(self.final_at.get(group, 1e18), head["ended"])
                        answer["rows"].append((key, row))
                    self.seen["rows"] += len(rows)
                if isinstance(answer, dict) and "omissions" in answer:
                    if sorted(answer["unavailable"]) != sorted(o["text"] for o in answer["omissions"]):
                        self.fail("P278 omissions differ", head)
                    for o in answer["omissions"]:
                        self.seen["omission " + o["kind"]] += 1
                        if (
                            o["kind"]
                            in ("lost", "foreign_cursor", "former_cluster", "renamed", "forgotten", "unmeasured")
                            or o["kind"] == "expired"
                            and not self.end["expires"]
                        ):
                            self.fail("P3 named as " + o["kind"], head, detail=o)
                self.answers.append((head, answer))
        self.answers.sort(key=lambda x: x[0]["began"])
        self.keys = collections.defaultdict(list)
        self.by_path = {}
        for key in {*self.final, *self.truth}:
            self.by_path.setdefault(key[:3], []).append(key)
        for key in self.final:
            self.keys[kind_of(key)].append(key)

    def against_truth(self, head, key, row):
        t, kind, final = row["time"], kind_of(key), row["state"] == "final"
        true = self.truth.get(key, {}).get(t) or [0] * 9
        sent, got, size, passed, total, low, high, p50, p99 = true
        brief = {k: row[k] for k in (*COUNTS, "pending", "one_in", "unknown_because", "waiting_for") if row[k]}

        def fail(what, more=""):
            return self.fail(
                what + " (provisional)" * (not final) + " (step)" * (key[2] in ("leg", "transit")),
                head,
                key,
                t,
                f"{brief} true sent {sent} got {got} {more}",
            )

        slack = 3 if self.world["free_clocks"] not in ([], [""]) else 0
        if (
            row["sent"] != row["delivered"] + row["lost"] + row["unknown"] + row["pending"]
            or final
            and (row["pending"] or row["waiting_for"])
        ):
            fail("P41 sum")
        if row["sent"] > sent + slack * (1 + sent // 50):
            fail("P2 counted too often")
        if row["lost"] > sent - got:
            fail("P1 false loss")
        if row["delivered"] > got + slack * (1 + sent // 50):
            fail("P12 false delivery")
        if row["duplicates"] and not set(self.world.get("doubled", ())) & set(self.involved(key)):
            fail("P57 false duplicates")
        delay = row["delay_us"]
        if delay and delay["error_bound"] is not None:
            bound = delay["error_bound"] + 0.06
            if delay["degraded"] != (delay["error_bound"] > 200):
                fail("P7 degraded")
            if delay["count"] == got == row["delivered"]:
                for name, value in (("min", low), ("max", high), ("mean", total / got), ("p50", p50), ("p99", p99)):
                    if value is not None and abs(delay[name] - value / 1000) > bound + delay.get("percentile_error", 0):
                        fail("P69 outside bound", f"{name} {value / 1000} {delay}")
            elif got and (delay["min"] < low / 1000 - bound or delay["max"] > high / 1000 + bound):
                fail("P69 outside bound", f"{low} {high} {delay}")
        if not final:
            done = self.final.get(key, {}).get(t)
            if done and done["lost"] < row["lost"]:
                fail("P29 loss taken back")
            if set(row["waiting_for"]) - set(self.involved(key)):
                fail("P35 waits for a stranger")
            return
        self.seen[f"final {kind} rows"] += 1
        reasons = row["unknown_because"]
        if kind == "path":
            self.seen["samples"] += row["sent"]
            self.seen["lost samples"] += row["lost"]
            self.seen["unknown samples"] += row["unknown"]
            self.seen[f'one_in {row["one_in"]}'] += 1
            if (
                row["packets"] is not None
                and not slack
                and key[3] not in self.world.get("doubled", ())
                and (row["packets"] > sent or not reasons and (row["packets"], row["bytes"]) != (sent, size))
            ):
                fail("P218 packets or bytes", f'{row["packets"]} {row["bytes"]} true {size}')
        if row["unknown"] and not reasons:
            fail("P47 no reason")
        if row["one_in"] == 1 and not reasons and not slack:
            path = self.final.get((*key[:4], None), {}).get(t)
            if row["sent"] + row["repeats"] < sent and not (path and path["unknown_because"]):
                fail("P3 short with no reason")
            elif (
                row["sent"] == sent
                and delay
                and delay["count"] == got
                and abs(row["reordered"] - passed) > 2 + passed // 3
                and not self.was_blind(self.involved(key), t - 3, t + 4)
            ):
                fail("P220 reordered", f"true {passed}")
        for reason in reasons if kind == "path" and t > self.t0 else ():
            if not self.was_blind(self.involved(key), t - 4, t + 5 + self.world["loss_wait_ms"] / 1000):
                fail(f'P32 {reason["reason"]} with no blind tap')
            elif reason["probe"] and not self.was_blind(
                [reason["probe"]], t - 4, t + 5 + self.world["loss_wait_ms"] / 1000
            ):
                fail(f'P47 {reason["reason"]} names a healthy probe')

    def rows(self):
        for key, seconds in self.final.items():
            for t, row in seconds.items():
                self.against_truth(None, key, row)
        parts = collections.defaultdict(collections.Counter)
        for key in self.keys["flow"] + self.keys["class"]:
            for t, row in self.final[key].items():
                parts[(*key[:4], None), t, kind_of(key)].update({k: row[k] for k in COUNTS})
        self.whole_flows = next(
            h["ask"]
            for h, _ in self.answers
            if h["reader"] == "last" and h["route"] == "flows" and "step" not in h["ask"]
        )
        for (key, t, kind), total in parts.items():
            row = self.final[key].get(t)
            if (
                t < self.t1
                and not self.end["expires"]
                and (
                    kind == "class"
                    or self.world["one_in"] == "1"
                    and wanted(self.whole_flows, key)
                    and (not row or row["one_in"] == 1)
                )
                and (not row or any(row[k] != total[k] for k in COUNTS))
            ):
                self.fail(
                    "P219 classes differ from their path" if kind == "class" else "P60 flows differ from their path",
                    None,
                    key,
                    t,
                    f"{dict(total)} {row and [row[k] for k in COUNTS]}",
                )
        for key, seconds in self.truth.items():
            if key[4] is None:
                sparsest = max(
                    [row["one_in"] for row in self.final.get(key, {}).values()]
                    or [1 if self.world["one_in"] == "1" else 64]
                )
                for t, true in seconds.items():
                    if (
                        t < self.t1
                        and t not in self.final.get(key, {})
                        and (sparsest == 1 and self.world["one_in"] == "1" or true[0] > 30 * sparsest)
                    ):
                        self.fail(
                            "P48 no row for a blind probe"
                            if self.was_blind([key[3]], t, t + 1)
                            else "P181 no row beside a blind probe"
                            if self.was_blind(self.involved(key), t - 1, t + 2)
                            else "P3 no row",
                            None,
                            key,
                            t,
                            true[:2],
                        )

    def sum_of(self, key, start, end):
        rows = [row for t, row in self.final.get(key, {}).items() if start <= t < end]
        return rows, {k: sum(row[k] for row in rows) for k in COUNTS}

    def table(self, head, answer):
        """An answer of /paths or /flows."""
        ask = head["ask"]
        kind, step = "flow" if head["route"] == "flows" else "class" if "by" in ask else "path", ask.get("step", 1)
        whole = "cursor" not in ask and not answer["next"] and "order" not in ask
        have = {(key, row["time"]): row for key, row in answer["rows"]}
        if len(have) < len(answer["rows"]):
            self.fail("P109 row twice in a page", head)
        states = collections.defaultdict(set)
        for key, row in answer["rows"]:
            t, end = row["time"], row["time"] + row["seconds"]
            if (
                not wanted(ask, key)
                or ask.get("state", row["state"]) != row["state"]
                or end <= ask["start"]
                or t >= ask["end"]
            ):
                self.fail("P106 row not asked for", head, key, t)
            if step == 1:
                states[(*key[:3], t)].add(row["state"])
                if row["state"] != "final":
                    self.against_truth(head, key, row)
                continue
            if row["state"] == "final" and end > head["ended"]:
                self.fail("P38 future time is final", head, key, t)
            if (
                end > self.t1
                or kind != "path"
                and self.end["expires"]
                or kind == "flow"
                and not wanted(self.whole_flows, key)
            ):
                continue
            parts, total = self.sum_of(key, t, end)
            self.seen["sums"] += 1
            if row["state"] == "final":
                timed = [p["delay_us"] for p in parts if p["delay_us"] and p["delay_us"]["max"] is not None]
                if any(row[k] != total[k] for k in COUNTS):
                    self.fail(
                        "P63 final sum differs" + " (named)" * named(answer, key, t, end),
                        head,
                        key,
                        t,
                        f'{row["seconds"]}s {[row[k] for k in COUNTS]} seconds {list(total.values())}',
                    )
                elif timed and (row["delay_us"]["min"], row["delay_us"]["max"]) != (
                    min(d["min"] for d in timed),
                    max(d["max"] for d in timed),
                ):
                    self.fail("P63 extremes differ", head, key, t)
                first = self.sums.setdefault((key, t, end), (row, head))
                if first[0] != row:
                    self.fail(
                        "P5 final sum changed",
                        head,
                        key,
                        t,
                        f'{row["seconds"]}s, first at {first[1]["ended"] - self.t0:.2f} '
                        + str(
                            {
                                k: (first[0].get(k), row.get(k))
                                for k in {*row, *first[0]}
                                if first[0].get(k) != row.get(k)
                            }
                        ),
                    )
            elif row["lost"] > total["lost"] or row["sent"] > sum(
                v[0] for s, v in self.truth.get(key, {}).items() if t <= s < end
            ):
                self.fail("P29 provisional sum too high", head, key, t, f"{[row[k] for k in COUNTS]} {total}")
        for (a, b, segment, t), seen in states.items():
            if len(seen) > 1:
                self.fail("P27 group partly final", head, (a, b, segment), t)
            if segment in ("leg", "transit") and "final" in seen:
                for other in ("wan", "leg", "transit"):
                    if "provisional" in states.get((a, b, other, t), ()):
                        self.fail(f"P179 {segment} final before {other}", head, (a, b), t)
        if "order" in ask:
            score = (
                (lambda r: r.get("estimated", {}).get("lost", r["lost"] * r["one_in"]))
                if ask["order"] == "loss"
                else (lambda r: (r["delay_us"] or {}).get("max") or 0)
            )
            scores = [score(row) for _, row in answer["rows"]]
            if scores != sorted(scores, reverse=True) and all(row["state"] == "final" for _, row in answer["rows"]):
                self.fail("P113 not worst first", head, detail=scores)
            for key in self.keys[kind] if not answer["omissions"] else ():
                for t in range(ask["start"], ask["end"]) if wanted(ask, key) else ():
                    row = self.final[key].get(t)
                    if (
                        row
                        and self.final_at[(*key[:3], t)] < head["began"] - 4
                        and score(row) > (min(scores) if len(scores) == ask["limit"] else 0)
                        and not any(
                            k == key and r["time"] <= t < r["time"] + r["seconds"] or k == key and step == "all"
                            for k, r in answer["rows"]
                        )
                    ):
                        self.fail("P113 a worse row is left out", head, key, t, f"{score(row)} {scores}")
        for key in self.keys[kind] if whole else ():
            if not wanted(ask, key):
                continue
            owed = collections.Counter()
            for t in range(ask["start"], ask["end"]):
                done = self.final[key].get(t)
                if not done:
                    continue
                was_final = self.final_at[(*key[:3], t)] < head["began"]
                if step != 1:
                    owed[ask["start"] if step == "all" else t - t % step] += done["sent"] * was_final
                    continue
                row = have.get((key, t))
                if not row and "final" in states.get((*key[:3], t), ()):
                    self.fail("P27 row added to a final group", head, key, t)
                elif (
                    was_final
                    and (not row or row["state"] != "final")
                    and not named(answer, key, t, t + 1, ["provisional"])
                ):
                    self.fail(
                        "P28 final row is not final again",
                        head,
                        key,
                        t,
                        f'{row and row["state"]} {answer["omissions"]}',
                    )
                elif (
                    not row
                    and "state" not in ask
                    and t + 3 < head["began"]
                    and done["sent"]
                    and not named(answer, key, t, t + 1)
                ):
                    if not any(k[:3] == key[:3] and r["time"] == t and r["waiting_for"] for k, r in answer["rows"]):
                        self.fail(f"P108 {kind} row of {key[2]} missing, unnamed", head, key, t, f'sent {done["sent"]}')
            for t, sent in owed.items() if "state" not in ask else ():
                got = sum(row["sent"] for k, row in answer["rows"] if k == key and (step == "all" or row["time"] == t))
                if got < sent and not named(answer, key, t, ask["end"] if step == "all" else t + step):
                    self.fail(
                        "P64 sum lacks final seconds, unnamed", head, key, t, f'{got} of {sent} {answer["omissions"]}'
                    )

    def matrix(self, head, answer):
        cells = {
            (answer["sites"][c[0]], answer["sites"][c[1]]): dict(zip(answer["columns"], c)) for c in answer["cells"]
        }
        start, end = answer["start"], answer["end"]
        for lane in {key[:2] for key in self.keys["path"]} if end <= self.t1 else ():
            if named(answer, lane, start, end):
                continue
            # Steps in a row count the same packets, so a cell is that of the site whose step did worst.
            steps, cell, counts = collections.defaultdict(list), cells.get(lane), ("sent", "lost", "unknown")
            for key in self.keys["path"]:
                if key[:3] == (*lane, answer["segment"]):
                    steps[key[2] in ("leg", "transit") and key[3].split("-")[0]] += self.sum_of(key, start, end)[0]
            totals = []
            for rows in steps.values() or [[]]:
                due = [r for r in rows if self.final_at[(*lane, r["segment"], r["time"])] < head["began"] - 2.5]
                totals.append({k: sum(r[k] for r in rows) for k in counts} | {"owed": sum(r["sent"] for r in due)})

            def badness(step):
                is_notable = step["lost"] > 0.003 * (step["sent"] - step["unknown"])
                return step["lost"] * is_notable, step["lost"] + step["unknown"], step["sent"]

            worst, (sent, lost) = max(totals, key=badness), (cell["sent"], cell["lost"]) if cell else (0, 0)
            if cell and not cell["flags"] & 17 and any(cell[k] != worst[k] for k in counts):
                self.fail("P112 final cell differs", head, lane, detail=f"{[cell[k] for k in counts]} {totals}")
            elif not any(sent >= step["owed"] and lost <= step["lost"] for step in totals):
                self.fail("P112 cell is old or wrong", head, lane, detail=f"{cell} {totals}")

    def report(self, head, answer):
        start, end = answer["start"], answer["end"]
        if end > self.t1:
            return
        sums = collections.Counter()
        for line in answer["lines"]:
            path = (line["src_site"], line["dst_site"], "leg", line["from"])
            if answer["segment"] != "wan" or not line["carrier"] or path[:3] not in self.by_path:
                path = (*path[:2], answer["segment"], path[3])
            keys = [
                k
                for k in self.by_path.get(path[:3], ())
                if k[3] in path[3].split()
                and (kind_of(k) == "flow" and k[4][4] == 5001 if line["watch"] else k[4] is None)
            ]
            if line["watch"] and (self.end["expires"] or not wanted(self.whole_flows, (*path, None))):
                continue
            total = {k: sum(self.sum_of(key, start, end)[1][k] for key in keys) for k in COUNTS[:4]}
            self.seen["report lines"] += 1
            brief = {k: line[k] for k in (*COUNTS[:4], "state", "outcome", "coverage_percent")}
            if line["state"] == "final":
                if any(line[k] != v for k, v in total.items()):
                    self.fail(
                        "P63 final report line differs"
                        + " (watch)" * bool(line["watch"])
                        + " (named)" * named(answer, path, start, end),
                        head,
                        path,
                        detail=f"{brief} {total}",
                    )
                true = (
                    [v for key in keys for t, v in self.truth.get(key, {}).items() if start <= t < end]
                    if line["loss_outcome"] in ("met", "breached")
                    else []
                )
                loss = 100 - 100 * sum(v[1] for v in true) / sum(v[0] for v in true) if true else None
                if (
                    true
                    and line["coverage_percent"] == 100
                    and self.world["one_in"] == "1"
                    and (loss > 1.001 if line["loss_outcome"] == "met" else loss < 0.999)
                ):
                    self.fail("P126 wrong outcome", head, path, detail=f"{brief} true loss {loss}")
            elif line["lost"] > total["lost"]:
                self.fail("P29 report's loss taken back", head, path, detail=brief)
        total = answer.get("total")
        if total and total["state"] == "final":
            for key in self.keys["path"]:
                for row in self.sum_of(key, start, end)[0] if key[2] in ("wan", "leg") else ():
                    if row.get("carrier") == total["carrier"] and not row.get("other_carriers"):
                        sums.update({k: row[k] for k in COUNTS[:4]})
            if any(total[k] != sums[k] for k in COUNTS[:4]) and not answer["shared_paths"]:
                self.fail(
                    "P275 final total differs" + " (named)" * bool(answer["omissions"]),
                    head,
                    detail=f'{[total[k] for k in (*COUNTS[:4], "outcome")]} {dict(sums)} {answer["unavailable"][:2]}',
                )

    def status(self, head, answer):
        oldest, now = answer["oldest_unfinished"], head["began"]
        if oldest:
            self.claims.append((head["ended"], oldest, head))
        down = {
            n
            for start, end, fault, names, _ in self.faults
            if fault in ("kill", "power", "pause", "wipe", "term") and start < now - 6 and end > head["ended"]
            for n in names
        }
        if any(c["reachable"] for c in answer["collectors"] if c["name"] in down) or any(
            p["state"] == "ok" for p in answer["probes"] if p["name"] in down
        ):
            self.fail("P114 a dead process is shown as well", head, detail=down)
        margin = answer["margin"] or {}
        if (
            any(re.fullmatch(r"e\d", n) for n in down)
            and (margin.get("etcd_members") or 0) > 0
            or down & set(self.end["collectors"])
            and not any(f[0] < now - 55 and now < f[1] for f in self.faults)
            and (margin.get("collectors") or 0) > 0
        ):
            self.fail("P237 a failure to spare that is not", head, detail=f"{down} {margin}")
        if not answer["holdups"] and not answer["problems"] and not margin.get("problems"):
            self.silent.append(head)

    def streams(self):
        readers = collections.defaultdict(list)
        for head, answer in self.answers:
            if head["route"] == "stream":
                readers[head["reader"]].append((head, answer))
        for pages in readers.values():
            got, ask = {}, pages[0][0]["ask"]
            for n, (head, answer) in enumerate(pages):
                for key, row in answer["rows"]:
                    if (key, row["time"]) in got or row["state"] != "final" or not wanted(ask, key):
                        self.fail("P111 stream repeats a row", head, key, row["time"])
                    got[key, row["time"]] = n
            self.seen["stream rows"] += len(got)
            wans = {(*key[:2], t): n for (key, t), n in got.items() if key[2] == "wan"}
            for (key, t), n in got.items():
                if key[2] in ("leg", "transit") and wans.get((*key[:2], t), -1) > n:
                    self.fail(
                        "P179 step streamed before its wan",
                        pages[n][0],
                        key,
                        t,
                        f'wan at {pages[wans[(*key[:2], t)]][0]["ended"] - self.t0:.2f}',
                    )
            for key in self.keys["class" if "by" in ask else ask.get("kind", "path")]:
                for t in self.final[key] if wanted(ask, key) else ():
                    if self.t0 <= t < self.t1 and (key, t) not in got:
                        self.fail(f"P111 stream skips a {kind_of(key)} row", pages[-1][0], key, t)
        owed = {
            (key, t): row
            for key in self.keys["path"]
            if key[2] == "wan"
            for t, row in self.final[key].items()
            if self.t0 <= t < self.t1
        }
        if (self.out / "paths.out").exists():
            got = set()
            for run in (self.out / "paths.out").read_text().split("START"):
                rows = [json.loads(line) for line in run.splitlines() if line.endswith("]}")]
                names = [(key_of(row), row["time"]) for row in rows]
                if len(set(names)) < len(names) or any(owed.get(name, row) != row for name, row in zip(names, rows)):
                    self.fail("P116 follow repeats or changes a row", None)
                got.update(names)
            self.seen["followed rows"] = len(got)
            for key, t in set(owed) - got:
                self.fail("P116 follow skips a row", None, key, t)
            got = set()
            for r in ipfix((self.out / "export.ipfix").read_bytes()):
                name = (*(r[1, i].decode() for i in (1, 2, 3, 4)), None), int.from_bytes(r[0, 152], "big") // 1000
                if name in owed and [int.from_bytes(r[1, i], "big") for i in (16, 5, 6, 7)] != [
                    owed[name][k] for k in COUNTS[:4]
                ]:
                    self.fail("P120 record differs", None, *name)
                self.seen["exported twice"] += name in got
                got.add(name)
            self.seen["exported rows"] = len(got)
            for key, t in set(owed) - got:
                self.fail("P120 export skips a row", None, key, t)

    def times(self):
        """Lateness is judged where at most one machine or zone was at fault, and no probe of the path."""
        waits, extra = [], self.world["loss_wait_ms"] / 1000 - 2
        for (*key, t), at in self.final_at.items():
            near = [f for f in self.faults if f[0] < t + 11 + extra and f[1] > t - 5]
            servers = [f for f in near if not set(f[3]) & set(self.end["probes"]) and f[2] != "apply"]
            if (
                self.t0 <= t < self.t1
                and not any(set(f[3]) & set(self.involved(tuple(key))) for f in near)
                and not any(
                    len({(int(n[1:]) - 1) % 3 for n in f[3]}) > 1
                    or any(g is not f and g[0] < f[0] < g[1] + 2 for g in servers)
                    for f in servers
                )
            ):
                waits.append(at - t - 1)
                if at - t - 1 > 10.5 + extra:
                    self.fail(
                        "P8 final late",
                        None,
                        tuple(key),
                        t,
                        f"{at - t - 1:.1f} s {[(round(f[0] - self.t0), round(f[1] - self.t0), *f[2:]) for f in near]}",
                    )
        self.seen["timed groups"], self.seen["slowest final ms"] = len(waits), int(max(waits or [0]) * 1000)
        open_at = sorted(
            (head["began"], min(row["time"] for _, row in rows), head["collector"])
            for head, answer in self.answers
            if head["route"] in ("paths", "flows") and head["ask"].get("step", 1) == 1 and not answer["omissions"]
            for rows in [[x for x in answer["rows"] if x[1]["state"] != "final"]]
            if rows
        )
        for ended, oldest, head in self.claims:
            later = [x for x in open_at[bisect.bisect(open_at, (ended,)) :][:40] if x[1] < oldest]
            if later:
                self.fail(
                    "P39 a second before oldest_unfinished is open",
                    head,
                    t=oldest,
                    detail=[(round(x[0] - self.t0, 2), x[1] - self.t0, x[2]) for x in later[:2]],
                )
        for head in self.silent:
            later = [
                x for x in open_at[bisect.bisect(open_at, (head["ended"],)) :][:40] if x[1] < head["began"] - 14 - extra
            ]
            if later:
                self.fail("P114 overdue rows and no word in the status", head, t=later[0][1])

    def metrics(self):
        """The last scrape of each life of each collector."""
        lives = {}
        for head, answer in self.answers:
            if head["route"] == "metrics":
                life = head["collector"], sum(
                    e["what"] == "start" and e["name"] == head["collector"] and e["at"] < head["ended"]
                    for e in self.events
                )
                for line in answer:
                    if m := re.match(
                        r"sojourn_path_(delivered|lost)_packets_total"
                        r'\{src_site="(.*?)",dst_site="(.*?)",segment="(.*?)",(.*)\} '
                        r"(\S+)",
                        line,
                    ):
                        values = lives.setdefault(life, {})
                        if float(m[6]) < values.get(m.groups()[:5], 0):
                            self.fail("P122 a counter fell", head, detail=line)
                        values[m.groups()[:5]] = float(m[6])
        totals, most, least = collections.Counter(), collections.Counter(), collections.Counter()
        for values in lives.values():
            for name, value in values.items():
                totals[name[:4]] += value
        for key in self.keys["path"]:
            for t, v in self.truth.get(key, {}).items():
                row = self.final[key].get(t)
                for what, value in (("delivered", v[1]), ("lost", v[0] - v[1])):
                    most[(what, *key[:3])] += row[what] if row else value * (t >= self.t1 and t + 1 < self.scraped)
                    least[(what, *key[:3])] += row[what] if row and t < self.t1 - 2 else 0
        restarts = any(life[1] > 1 for life in lives)
        for name in most:
            if totals[name] > most[name] or not restarts and totals[name] < least[name]:
                self.fail(
                    "P122 metrics count " + ("twice" if totals[name] > most[name] else "too few"),
                    None,
                    name,
                    detail=f"{totals[name]} not in {least[name]}..{most[name]}",
                )

    def incidents(self):
        lists = [(head, answer["incidents"]) for head, answer in self.answers if head["route"] == "incidents"]
        last = [
            [{k: v for k, v in i.items() if k != "flows"} for i in found if not i["ongoing"]]
            for head, found in lists
            if head["reader"] == "last"
        ]
        if any(x != last[0] for x in last):
            self.fail(
                "P129 collectors list different incidents",
                None,
                detail=[
                    {k: (i[k], j[k]) for k in i if i[k] != j[k]} for x in last for i, j in zip(x, last[0]) if i != j
                ]
                or [len(x) for x in last],
            )
        spells = [
            (self.t0 + at, self.t0 + at + length, "delay" if ms else "outage" if loss == 10000 else "loss", x, y)
            for x, y, at, length, loss, ms in self.world["spells"]
        ]
        told = set()
        for head, found in lists:
            for i in found:
                real = (
                    self.was_blind(self.end["probes"], i["start"] - 4, i["end"] + 4)
                    if i["kind"] == "blind_tap"
                    else any(
                        s[0] - 3 < i["end"]
                        and i["start"] < s[1] + 3
                        and (s[2] == "delay") == (i["kind"] == "delay")
                        and i["kind"] in ("delay", "loss", "outage")
                        for s in spells
                    )
                )
                if not real and i["id"] not in told:
                    told.add(i["id"])
                    self.fail(
                        f'P277 invented {i["kind"]}',
                        head,
                        t=i["start"],
                        detail=f'{i["end"] - i["start"]}s {i["summary"]} {i["lost"]}/{i["sent"]}',
                    )
        for start, end, kind, x, y in spells if last else ():
            found = [i for i in last[0] if i["kind"] != "blind_tap" and start - 1 < i["end"] and i["start"] < end + 1]
            self.seen["planted incidents"] += 1
            if not self.was_blind(self.end["probes"], start - 4, end + 4) and (
                len(found) != 1
                or found[0]["kind"] != kind
                or abs(found[0]["start"] - start) > 2.5
                or abs(found[0]["end"] - end) > 2.5
            ):
                self.fail(
                    "P129 not one incident for one cause",
                    None,
                    (kind, x, y),
                    int(start),
                    [(i["start"] - self.t0, i["end"] - self.t0, i["segment"], i["summary"]) for i in found],
                )

    def run(self):
        self.sums, self.claims, self.silent = {}, [], []
        self.read()
        self.scraped = max([head["ended"] for head, _ in self.answers if head["route"] == "metrics"] or [0])
        self.rows()
        for head, answer in self.answers:
            judge = {
                "paths": self.table,
                "flows": self.table,
                "matrix": self.matrix,
                "report": self.report,
                "status": self.status,
            }.get(head["route"])
            if judge:
                judge(head, answer)
        for part in (self.streams, self.times, self.metrics, self.incidents):
            part()
        for e in self.events:
            if (
                e["what"] in ("exited", "hung_on_exit", "harness_failed")
                or e["what"] == "drained"
                and not (e["done"] and e["settled"])
                or e["what"] == "verified"
                and e["code"]
                and not self.end["expires"]
            ):
                self.fail(
                    {"verified": "P118 verify failed", "drained": "P17 never caught up"}.get(e["what"], e["what"]),
                    None,
                    detail=f'{e["at"] - self.t0:.1f} {e}',
                )
        return self


def check(out, only=None):
    done = Checker(out).run()
    lines = [f"{out}: {dict(sorted(done.seen.items()))} peak MiB {done.end['peak_mib']}"]
    lines += [
        "faults: "
        + "; ".join(
            f'{a - done.t0:.1f} {fault} {",".join(names)} {" ".join(map(str, rest))}'
            for a, _, fault, names, rest in sorted(done.faults, key=lambda f: f[0])
        )
    ]
    for what, cases in sorted(done.found.items()):
        if not only or only in what:
            lines += [f"{what}: {len(cases)}"] + [
                "    " + case[:600] for case in cases[:: max(1, len(cases) // (30 if only else 2))][: 30 if only else 2]
            ]
    (Path(out) / "verdict.txt").write_text("\n".join(lines) + "\n") if not only else None
    (Path(out) / "verdict.json").write_text(json.dumps({"seen": done.seen, "found": done.found}))
    print("\n".join(lines))
    return done.found


if __name__ == "__main__":
    sys.exit(1 if check(*sys.argv[1:]) else 0)
