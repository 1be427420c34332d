#!/usr/bin/python3 -B
"""Judges what askers.py wrote down, by working each answer out from the final seconds: audit_answers.py OUT [KIND]

check_record.py holds those seconds against the truth, and judges its own readers. Each violation's name begins with
the number of the promise."""

import collections
import functools
import gzip
import ipaddress
import json
import re
import sys
from pathlib import Path

from rig.check_record import COUNTS, Checker, key_of, kind_of, named

BUGS = Path(__file__).resolve().parents[2] / "journal" / "bugs"
GROUP_AT_THE_HUB = r"'hub', '(ingress', 'hub-|wan'|leg')"
# (violation, text of the case, bug). These are counted, and fail nothing for as long as the bug's entry says "open".
KNOWN = [
    (r"P47 inconclusive names a healthy probe", "", "chaos-17"),
    (r"P(2|12|69) .*\(provisional\)|P29 provisional sum too high", GROUP_AT_THE_HUB, "carter-1"),
    (r"P128 a row names a way not taken|P279 a report lacks a line", GROUP_AT_THE_HUB, "carter-5"),
    (r"P118 verify failed on the truth", 'no site named "any"', "carter-3"),
    (r"P(3 short|48 no row|181 no row)", "'(leg|transit)'.*behind the hub's NAT", "carter-7"),
    (r"P129 (a list lacks an outage|an outage that was over changed)", "'segment': 'wan'", "carter-4"),
    (r"P129 collectors list different incidents", r"^[^{]*\{'loss_percent'", "B65"),
    (r"P118 verify calls the truth false", 'the total, .*state is "final".*: 1 of ', "carter-8"),
    (r"P218 packets or bytes", r"'one_in': \d\d+.*true sent [1-9]", "carter-9"),
    (r"P218 packets or bytes", GROUP_AT_THE_HUB + ".*true sent 0", "carter-10"),
    # The manual gives these: docs/cluster.md#matching, and docs/routes.md#where-a-packet-was-lost.
    (r"P(32|47) settings_differ", "after an apply", None),
    (r"P3 short with no reason \(step\)", "beside two blind taps", None),
    (r"P47 identical_packets .*\(step\)", "", None),
]


@functools.cache
def is_open(bug):
    return bug is None or (BUGS / f"{bug}.md").exists() and "State: open" in (BUGS / f"{bug}.md").read_text()


def is_known(what, case):
    return any(re.match(name, what) and re.search(text, case) and is_open(bug) for name, text, bug in KNOWN)


@functools.cache
def within(address, prefix):
    return ipaddress.ip_address(address) in ipaddress.ip_network(prefix)


def wanted(ask, key):
    if any(ask.get(name, value) != value for name, value in zip(("src_site", "dst_site", "segment", "from"), key)):
        return False
    if kind_of(key) != "flow":
        return True
    src, dst, proto, src_port, dst_port, dscp = key[4]
    exact = {"proto": proto, "src_port": src_port, "dst_port": dst_port, "dscp": dscp}
    ends = {"src": [src], "dst": [dst], "host": [src, dst]}
    return (
        all(ask.get(name, value) == value for name, value in exact.items())
        and all(any(within(end, ask[name]) for end in some) for name, some in ends.items() if name in ask)
        and ask.get("port", src_port) in (src_port, dst_port)
        and ("watch" not in ask or dst_port == 5001)
    )


def difference(one, other):
    return {k: (one.get(k), other.get(k)) for k in sorted({*one, *other}) if one.get(k) != other.get(k)}


def badness(order, row):
    if order == "loss":
        return row.get("estimated", {}).get("lost", row["lost"] * row["one_in"])
    figures = row["delay_us" if order == "delay" else "variation_us"]
    return figures["max"] if figures and figures["max"] is not None else -1e18


class Audit(Checker):
    def fail(self, what, head, key=None, t=None, detail=""):
        """Adds the circumstances by which KNOWN goes."""
        notes = []
        if t is not None and isinstance(key, tuple) and len(key) == 5:
            if sum(self.was_blind([probe], t - 2, t + 3) for probe in self.involved(key)) > 1:
                notes.append("beside two blind taps")
            if any(fault == "apply" and start - 3 < t < end + 30 for start, end, fault, _, _ in self.faults):
                notes.append("after an apply")
            if "north" in key[:2] and any("203.0.113.1" in label[4] for label in self.world["labels"]):
                notes.append("behind the hub's NAT")
        super().fail(what, head, key, t, f"{detail} {', '.join(notes)}")

    def flag(self, what, entry, key=None, t=None, detail=""):
        head = {**entry, "reader": entry["what"], "route": entry.get("route", "")}
        names = {page.get("collector", "") for page in entry.get("pages", [entry.get("answer", {})])}
        self.fail(what, {**head, "collector": ",".join(sorted(names))}, key, t, detail)

    def owed(self, entry):
        """Yields (key, start, end, its seconds) for each row of a whole answer, if its period has been read."""
        ask = entry["ask"]
        kind = "flow" if entry["route"] == "flows" else "class" if "by" in ask else "path"
        step, start, end = ask["step"], ask["start"], ask["end"]
        periods = [(start, end)] if step == "all" else [(t, t + step) for t in range(start - start % step, end, step)]
        for key in self.keys[kind]:
            # A second with no class has a row that gives its reasons. A sum gives them in the rows of its classes.
            for a, b in periods if wanted(ask, key) and (step == 1 or key[4] != -1) else ():
                seconds = [self.final[key][t] for t in range(a, b) if t in self.final[key]]
                if seconds and b <= self.t1:
                    yield key, a, b, seconds

    def was_final(self, key, start, end, entry):
        """Whether a reader had been told before that all of this time was final."""
        return any(at < entry["began"] and end <= oldest for at, oldest, _ in self.claims) or all(
            self.final_at.get((*key[:3], t), 1e18) < entry["began"] for t in range(start, end)
        )

    def judge_sum(self, entry, key, row, seconds):
        t = row["time"]
        true = {k: sum(s[k] for s in seconds) for k in COUNTS}
        if kind_of(key) == "path":
            true["active_seconds"] = len(seconds)
            if all(s["packets"] is not None for s in seconds) and all(s["one_in"] == 1 for s in seconds):
                true.update({k: sum(s[k] for s in seconds) for k in ("packets", "bytes")})
        true["one_in"] = max([s["one_in"] for s in seconds if s["sent"]] or [row["one_in"]])
        told = {k: row.get(k) for k in true}
        told["one_in"] = min(told["one_in"], true["one_in"])
        if told != true:
            self.flag("P63 a final sum is not that of its seconds", entry, key, t, difference(told, true))
        if badness("loss", row) != sum(badness("loss", s) for s in seconds):
            self.flag("P65 estimated loss differs", entry, key, t)
        timed = [(s["delay_us"], s["one_in"]) for s in seconds if s["delay_us"] and s["delay_us"]["max"] is not None]
        if timed:
            mean = sum(d["mean"] * d["count"] * n for d, n in timed) / sum(d["count"] * n for d, n in timed)
            if abs(mean - row["delay_us"]["mean"]) > 1 or row["delay_us"]["error_bound"] < max(
                d["error_bound"] for d, _ in timed
            ):
                self.flag("P65 a sum's mean or bound differs", entry, key, t, f"{mean} {row['delay_us']}")
        first = self.sums.setdefault((key, t, t + row["seconds"]), (row, entry))[0]
        if first != row:
            self.flag("P5 a final sum changed", entry, key, t, difference(first, row))

    def judge_rows(self, entry):
        ask, pages = entry["ask"], entry["pages"]
        gaps = {"omissions": [o for page in pages for o in page["omissions"]]}
        rows = [(key_of(row), row) for page in pages for row in page["rows"]]
        have = {(key, row["time"]): row for key, row in rows}
        if len(have) < len(rows):
            self.flag("P109 a pass has a row twice", entry)
        states = collections.defaultdict(set)
        for key, row in rows:
            states[(*key[:3], row["time"])].add(row["state"])
            if not wanted(ask, key) or ask.get("state", row["state"]) != row["state"]:
                self.flag("P106 a row was not asked for", entry, key, row["time"])
            if row["seconds"] == 1 and row["state"] == "final" and row["time"] < self.t1:
                if row != (base := self.final.get(key, {}).get(row["time"], {})):
                    self.flag("P5 a final row changed", entry, key, row["time"], difference(base, row))
        worst = sorted(badness(ask["order"], row) for _, row in rows) if "order" in ask else None
        for key, start, end, seconds in self.owed(entry):
            row, is_named = have.get((key, start)), named(gaps, key, start, end)
            self.seen["audited rows"] += 1
            if row and row["state"] == "final":
                if row["seconds"] == end - start > 1:
                    self.judge_sum(entry, key, row, seconds)
            elif worst is not None:
                score = (sum if ask["order"] == "loss" else max)(badness(ask["order"], s) for s in seconds)
                if not row and not gaps["omissions"] and self.was_final(key, start, end, entry) and start >= self.t0:
                    if len(worst) < ask["limit"] or score > worst[0]:
                        self.flag("P113 a ranking leaves out a worse row", entry, key, start, f"{score} {worst[:3]}")
            elif not is_named and start >= self.t0 and self.was_final(key, start, end, entry):
                self.flag("P28 a final row is missing or open again", entry, key, start, row and row["state"])
            elif not row and not is_named and "final" in states.get((*key[:3], start), ()) and ask["step"] == 1:
                self.flag("P109 a pass has some of a group's final rows", entry, key, start)
            elif not row and not is_named and "state" not in ask and end + 2 < entry["began"]:
                waits = any(k[:3] == key[:3] and r["time"] == start and r["waiting_for"] for k, r in rows)
                if sum(s["sent"] for s in seconds) and not waits:
                    self.flag(f"P108 a {kind_of(key)} row of {key[2]} is missing, unnamed", entry, key, start)

    def judge_export(self, entry):
        have = {(*r[:4], r[4] and tuple(r[4]), r[5]): r[7:] for r in entry["rows"]}
        if len(have) < len(entry["rows"]):
            self.flag("P120 a row is exported twice", entry)
        for key, start, end, seconds in self.owed(entry):
            record, true = have.get((*key, start)), [sum(s[k] for s in seconds) for k in COUNTS[:4]]
            self.seen["audited records"] += 1
            if record and record != true:
                self.flag("P120 a record differs", entry, key, start, f"{record} {true}")
            elif not record and entry["code"] == 0 and start >= self.t0:
                self.flag("P224 export left out a row and exited 0", entry, key, start, f"{true} {entry['said']}")

    def judge_receiver(self, entry):
        if entry["code"] is not None:
            self.flag("P224 a follower exited", entry)
        rows = list({json.dumps(row): row for row in entry["rows"]}.values())
        ask = {**entry["ask"], "end": self.t1 - 6, "step": 1}
        self.judge_export({**entry, "ask": ask, "route": "flows", "rows": rows, "code": 0, "said": ""})

    def judge_stream(self, entry):
        got = collections.Counter()
        for row in (row for page in entry["pages"] for row in page["rows"]):
            key = key_of(row)
            got[key, row["time"]] += 1
            if not wanted(entry["ask"], key) or row["time"] < self.t1 and row != self.final[key].get(row["time"]):
                self.flag("P111 a streamed row is wrong", entry, key, row["time"])
        if max(got.values(), default=0) > 1:
            self.flag("P111 the stream repeats a row", entry)
        ask = {**entry["ask"], "end": self.t1 - 6, "step": 1}
        for key, start, _, _ in self.owed({"ask": ask, "route": ask["kind"] + "s"}) if entry["is_drained"] else ():
            self.seen["audited stream rows"] += 1
            if not got[key, start]:
                self.flag("P111 the stream skips a row", entry, key, start)

    def report(self, head, answer):
        """check_record.py knows no windows, and a carrier's total only in `wan`."""
        if not answer["maintenance"] and answer["segment"] != "leg":
            super().report(head, answer if answer["segment"] == "wan" else {**answer, "total": None})

    def judge_report(self, entry):
        answer, ask = entry["answer"], entry["ask"]
        if not {"src_site", "dst_site"} & set(ask):
            self.report({**entry, "reader": "report", "route": "report", "collector": answer["collector"]}, answer)
        period = (answer["start"], answer["end"], answer["segment"], answer["network_version"])
        total = (
            [{**answer["total"], **{k: answer[k] for k in ("outage_minutes", "outage_high_minutes")}}]
            if (answer.get("total"))
            else []
        )
        for line in answer["lines"] + total:
            key = tuple(str(line.get(k)) for k in ("src_site", "dst_site", "carrier", "from", "watch"))
            key += () if line.get("from") else (ask.get("src_site"), ask.get("dst_site"), ask.get("carrier"))
            self.outcomes[period, key].append((line["state"], line["outcome"], entry))
            if line["state"] == "final":
                self.seen["audited lines"] += 1
                first, earlier = self.lines.setdefault((period, key), (line, entry))
                if first != line:
                    detail = f"{difference(first, line)} first {earlier['ask']} at {earlier['began'] - self.t0:.1f}"
                    self.flag("P5 a report's final line changed", entry, key, None, detail)

        self.find_missing_lines(entry)
        self.judge_ranges(entry)

    def find_missing_lines(self, entry):
        answer, ask = entry["answer"], entry["ask"]
        start, end = answer["start"], answer["end"]
        listed = {(line["src_site"], line["dst_site"], line["carrier"]) for line in answer["lines"]}
        segments = [answer["segment"]] + ["leg"] * (answer["segment"] == "wan")
        for key in self.keys["path"] if end + 3 < entry["began"] and not answer["maintenance"] else ():
            if key[2] in segments and wanted({**ask, "segment": key[2]}, key) and not named(answer, key, start, end):
                rows = [row for row in self.sum_of(key, start, end)[0] if row["sent"]]
                for carrier in {row.get("carrier") for row in rows if not row.get("other_carriers")}:
                    if ask.get("carrier", carrier) == carrier and (*key[:2], carrier) not in listed:
                        self.flag("P279 a report lacks a line, unnamed", entry, key, None, carrier)

    def judge_outcomes(self):
        """What is `met` or `breached` once its period is over stays so."""
        for (period, key), told in self.outcomes.items():
            final = {outcome for state, outcome, _ in told if state == "final"}
            for _, outcome, entry in told:
                if final and outcome in ("met", "breached") and outcome not in final and period[1] < entry["began"]:
                    self.flag("P126 an outcome was taken back", entry, key, None, f"{outcome} then {final}")

    def judge_matrix(self, entry):
        answer, ask = entry["answer"], entry["ask"]
        head = {**entry, "reader": "matrix", "route": "matrix", "collector": answer["collector"]}
        self.matrix(head, answer)
        cells = {(answer["sites"][cell[0]], answer["sites"][cell[1]]) for cell in answer["cells"]}
        for key, start, end, seconds in self.owed({"ask": {**ask, "step": "all"}, "route": "paths"}):
            is_due = any(second["sent"] and second["time"] + 6 < entry["began"] for second in seconds)
            if is_due and key[:2] not in cells and not named(answer, key, start, end):
                self.flag("P279 the matrix lacks a cell, unnamed", entry, key)

    def find_missing_outages(self, entry):
        """Those that the last list has, and that were long over."""
        ask, answer = entry["ask"], entry["answer"]
        last = [a for h, a in self.answers if h["route"] == "incidents" and h["reader"] == "last"]
        for outage in last[0]["incidents"] if last and not answer["omissions"] else ():
            ends = [(path["src_site"], path["dst_site"]) for path in outage["paths"]]
            if (
                outage["kind"] == "outage"
                and outage["end"] < min(ask["end"], entry["began"] - 14)
                and all(ask.get(name, outage[name]) == outage[name] for name in ("carrier", "segment"))
                and any(
                    ask.get("src_site", a) == a and ask.get("dst_site", b) == b and ask.get("site", a) in (a, b)
                    for a, b in ends
                )
                and not any(
                    i["kind"] == "outage" and abs(i["start"] - outage["start"]) < 4 for i in answer["incidents"]
                )
            ):
                self.flag("P129 a list lacks an outage, unnamed", entry, outage["summary"], outage["start"])

    def judge_incidents(self, entry):
        """An outage that is over is the same in every list."""
        self.find_missing_outages(entry)
        self.judge_blame(entry)
        for incident in entry["answer"]["incidents"]:
            if incident["kind"] != "outage" or incident["ongoing"] or entry["answer"]["omissions"]:
                continue
            self.seen["audited incidents"] += 1
            brief = {k: v for k, v in incident.items() if not k.startswith(("flows", "end_to_end"))}
            first, earlier = self.outages.setdefault(incident["id"], (brief, entry))
            if first != brief:
                detail = f"first {earlier['ask']} at {earlier['began'] - self.t0:.1f} {difference(first, brief)}"
                self.flag("P129 an outage that was over changed", entry, incident["summary"], incident["start"], detail)

    def judge_ways(self):
        """A final row names only probes by which its packets left the segment, and only carriers that they took."""
        exits = collections.defaultdict(set)
        for *path, _, far in self.world["labels"]:
            exits[tuple(path)].add(far)
        for key in self.keys["path"]:
            for t, row in self.final[key].items():
                if row["sent"] and set(row["to"]) - exits[key[:4]]:
                    self.fail("P128 a row names a way not taken", None, key, t, f"{row['to']} {row['unknown_because']}")
                elif row["sent"] and row.get("other_carriers"):
                    self.fail("P128 a row names a second carrier", None, key, t, row["other_carriers"])

    def down_seconds(self, key, start, end):
        """Those in which under a quarter truly got through, and those with no traffic."""
        true = self.truth.get(key, {})
        down = {t for t in range(start, end) if t in true and 4 * true[t][1] < true[t][0]}
        return down, set(range(start, end)) - set(true)

    def judge_ranges(self, entry):
        """The truth lies within the ranges of a final report."""
        answer, ask = entry["answer"], entry["ask"]
        start, end, down, silent = answer["start"], answer["end"], set(), set()
        if answer["maintenance"] or answer["omissions"] or start <= self.t0 or end > self.t1:
            return
        for line in answer["lines"]:
            key = (line["src_site"], line["dst_site"], "leg", line["from"], None)
            if answer["segment"] != "wan" or not line["carrier"] or key[:3] not in self.by_path:
                key = (*key[:2], answer["segment"], *key[3:])
            true = [v for t, v in self.truth.get(key, {}).items() if start <= t < end]
            if line["watch"] or line["state"] != "final" or not true:
                continue
            own, quiet = self.down_seconds(key, start, end)
            down, silent = down | own, silent | quiet
            sent, got = sum(v[0] for v in true), sum(v[1] for v in true)
            brief = {k: v for k, v in line.items() if re.search("loss_|avail|seconds|^sent|^lost|^unknown", k) and v}
            self.seen["audited ranges"] += 1
            if self.world["one_in"] == "1" and not line["blind_seconds"] and line["loss_low_percent"] is not None:
                if not line["loss_low_percent"] - 1e-4 <= 100 - 100 * got / sent <= line["loss_high_percent"] + 1e-4:
                    self.flag("P65 true loss is outside a line's range", entry, key, None, f"{sent} {got} {brief}")
            if (
                self.world["one_in"] == "1"
                and sent > 300
                and not quiet
                and line["availability_low_percent"] is not None
            ):
                share, slack = 100 - 100 * len(own) / (end - start), 100 / (end - start) + 0.01
                if not line["availability_low_percent"] - slack <= share <= line["availability_high_percent"] + slack:
                    self.flag("P66 true availability is outside a line's range", entry, key, None, f"{share} {brief}")
        if answer.get("total") and answer["total"]["state"] == "final" and not answer["shared_paths"]:
            least, most = (round(60 * (answer[k] or 0)) for k in ("outage_minutes", "outage_high_minutes"))
            if least > len(down | silent if down else down) + 1 or most < len(down) - 2:
                self.flag("P272 outage minutes", entry, ask["carrier"], None, f"{least} to {most} s, truly {len(down)}")

    def judge_blame(self, entry):
        """An incident that names a carrier names that of a link which was in trouble."""
        for incident in entry["answer"]["incidents"]:
            links = [
                (x, y)
                for x, y, at, length, _, _ in self.world["spells"]
                if self.t0 + at - 3 < incident["end"] and incident["start"] < self.t0 + at + length + 3
            ]
            carriers = {x.split("-")[1].title() for x, y in links if x.split("-")[0] != y.split("-")[0]}
            if incident["kind"] in ("outage", "loss", "delay") and incident["carrier"] not in {None, *carriers}:
                self.flag(
                    "P184 an incident blames a sound carrier", entry, incident["summary"], incident["start"], links
                )

    def judge_verify(self, entry):
        self.seen[f"verify {entry['is_true']} {entry['code']}"] += 1
        if entry["code"] == 0 and not entry["is_true"]:
            self.flag("P118 verify passed an altered row", entry)
        if entry["code"] and entry["is_true"] and re.search("do not match|broken", entry["said"]):
            self.flag("P118 verify calls the truth false", entry, detail=entry["said"].replace("\n", " "))

        if entry["code"] and entry["is_true"] and "answered 4" in entry["said"]:
            self.flag("P118 verify failed on the truth", entry, detail=entry["said"])

    def judge_refusal(self, entry):
        self.flag(f"P106 status {entry['status']}", entry, detail=entry["said"])

    def run(self):
        super().run()
        self.lines, self.outages, self.outcomes = {}, {}, collections.defaultdict(list)
        entries = [json.loads(line) for path in self.out.glob("asked-*.gz") for line in gzip.open(path)]
        for entry in sorted(entries, key=lambda entry: entry["began"]):
            self.seen["asked " + entry["what"]] += 1
            getattr(self, "judge_" + entry["what"])(entry)
        self.judge_outcomes()
        self.judge_ways()
        return self


def audit(out, only=None):
    """Prints the verdict, and returns the violations that are not known."""
    done, new = Audit(out).run(), {}
    print(dict(sorted(done.seen.items())))
    print(
        "; ".join(
            f"{a - done.t0:.1f} {f} {','.join(n)} {' '.join(map(str, r))}" for a, _, f, n, r in sorted(done.faults)
        )
    )
    for what, cases in sorted(done.found.items()):
        fresh = [c for c in cases if not is_known(what, c)]
        if fresh:
            new[what] = fresh
        if not only or only in what:
            print(f"{what}: {len(fresh)}" + f", and {len(cases) - len(fresh)} known" * (len(fresh) < len(cases)))
            most = 25 if only else 2
            for case in fresh[:: max(1, len(fresh) // most)][:most]:
                print("    " + case[:700])
    sys.stdout.flush()
    return new


if __name__ == "__main__":
    sys.exit(1 if audit(*sys.argv[1:]) else 0)
