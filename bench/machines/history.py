#!/usr/bin/env python3
"""Judges a record made by record.py against the promises, using nothing but what readers were told."""

import argparse
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
Violation = tuple[str, str]

PROMISED_S = 10


class Group(NamedTuple):
    """The rows that turn final together."""

    time: int
    src_site: str
    dst_site: str
    segment: str
    kind: str


@dataclass
class Answer:
    api: str
    route: str
    query: Json
    asked: float
    answered: float
    unavailable: list[Any]
    groups: dict[Group, Json]

    def covers(self, group: Group) -> bool:
        return (
            self.route == f"{group.kind}s"
            and self.query["start"] <= group.time < self.query["end"]
            and all(
                self.query.get(name) in (None, getattr(group, name)) for name in ("src_site", "dst_site", "segment")
            )
        )


@dataclass
class Life:
    """What any reader had been told of one group, and when first."""

    final: Json | None = None
    final_at: float = math.inf
    lost_at: dict[tuple[str, int], float] = field(default_factory=dict)


def parse_answer(entry: Json) -> Answer:
    groups = {}
    for name, summary in entry["groups"].items():
        second, *rest = name.split()
        groups[Group(int(second), *rest)] = summary
    fields = [entry[name] for name in ("api", "route", "query", "asked", "answered", "unavailable")]
    return Answer(*fields, groups=groups)  # type: ignore[misc]


def trace_lives(answers: list[Answer]) -> dict[Group, Life]:
    lives: dict[Group, Life] = defaultdict(Life)
    for answer in sorted(answers, key=lambda answer: answer.answered):
        for group, summary in answer.groups.items():
            life = lives[group]
            if summary["final"] and life.final is None:
                life.final, life.final_at = summary, answer.answered
            for loss in summary["lost"].items():
                life.lost_at.setdefault(loss, answer.answered)
    return dict(lives)


def judge_group(answer: Answer, summary: Json | None, life: Life) -> Iterator[Violation]:
    """Holds one answer against what was known before it was asked for. `summary` is None if it left the group out."""
    late = f"{answer.asked - life.final_at:.2f} s after it was first read as final"
    if summary is None:
        if not answer.unavailable and life.final_at < answer.asked:
            yield "final_vanished", late
        elif not answer.unavailable and min(life.lost_at.values(), default=math.inf) < answer.asked:
            yield "loss_vanished", ""
        return
    yield from ((defect, "") for defect in summary["defects"])
    if summary["final"] and life.final and summary["digest"] != life.final["digest"]:
        yield "final_changed", f"{life.final['rows']} rows, then {summary['rows']}"
    if not summary["final"] and life.final_at < answer.asked:
        yield "final_turned_provisional", late
    for (key, lost), at in life.lost_at.items():
        if summary["lost"].get(key, 0) < lost and (summary["final"] or at < answer.asked):
            yield "loss_taken_back", f"{key} had {lost}, {answer.asked - at:.2f} s before; final: {summary['final']}"


def judge_answers(answers: list[Answer], lives: dict[Group, Life], start: int) -> Iterator[Violation]:
    touching: dict[tuple[int, str], list[Group]] = defaultdict(list)
    for group in lives:
        for site in (group.src_site, group.dst_site):
            touching[group.time, site].append(group)
    for answer in answers:
        due = set(answer.groups)
        if answer.route != "stream":
            seconds = range(answer.query["start"], answer.query["end"])
            site = answer.query.get("src_site") or answer.query["dst_site"]
            due |= {group for second in seconds for group in touching[second, site] if answer.covers(group)}
        for group in due:
            for rule, detail in judge_group(answer, answer.groups.get(group), lives[group]):
                where = f"{answer.api} at +{answer.asked - start:.1f}, second +{group.time - start}"
                yield rule, f"{where} {' '.join(group[1:])} {detail}"


def judge_streams(answers: list[Answer], lives: dict[Group, Life], start: int) -> Iterator[Violation]:
    """Each stream must give every final group once, if its collector gave a whole answer well after it was final."""
    streams: dict[tuple[str, str], set[Group]] = defaultdict(set)
    for answer in answers:
        if answer.route == "stream":
            given = streams[answer.api, answer.query["src_site"]]
            yield from (("stream_repeated", f"{answer.api} {group}") for group in given & set(answer.groups))
            given |= set(answer.groups)
    last_whole = {
        (answer.api, answer.query["src_site"]): answer.asked
        for answer in answers
        if answer.route == "stream" and not answer.unavailable
    }
    for (api, site), given in streams.items():
        for group, life in lives.items():
            belongs = (group.src_site, group.segment, group.kind) == (site, "wan", "path") and group.time >= start
            if belongs and group not in given and life.final_at + PROMISED_S < last_whole.get((api, site), 0):
                yield "stream_skipped", f"{api} {group}"


def judge(answers: list[Answer], start: int, end: int) -> dict[str, list[str]]:
    lives = trace_lives(answers)
    violations = [*judge_answers(answers, lives, start), *judge_streams(answers, lives, start)]
    followed = {answer.query["src_site"] for answer in answers if answer.route == "stream"}
    for group, life in lives.items():
        read_to_the_end = group.src_site in followed and (group.segment, group.kind) == ("wan", "path")
        if read_to_the_end and life.final is None and start <= group.time < end:
            violations.append(("never_final", str(group)))
    if not any(life.final for life in lives.values()):
        violations.append(("never_final", "no final row was read at all"))
    by_rule = defaultdict(list)
    for rule, example in violations:
        by_rule[rule].append(example)
    return dict(by_rule)


def percentiles(samples: list[float]) -> str:
    ranked = sorted(samples)
    if not ranked:
        return "no samples"
    p50, p99 = (ranked[math.ceil(len(ranked) * share) - 1] for share in (0.5, 0.99))
    return f"p50 {p50:.2f} p99 {p99:.2f} max {ranked[-1]:.2f}"


def describe_time_to_final(answers: list[Answer], options: argparse.Namespace) -> Iterator[str]:
    """From the streams: at each collector, and at whichever had the rows first."""
    waits: dict[str, dict[Group, float]] = defaultdict(dict)
    for answer in sorted(answers, key=lambda answer: answer.answered):
        for group in answer.groups if answer.route == "stream" else ():
            if 0 <= group.time - options.start < options.duration:
                apart = " (set apart)" if options.apart in (group.src_site, group.dst_site) else ""
                for reader in (answer.api, "the first"):
                    waits[reader + apart].setdefault(group, answer.answered - group.time - 1)
    yield "time to final in seconds, then the worst of each 5 s of traffic:"
    for reader, wait_of in sorted(waits.items()):
        worst = [0.0] * math.ceil(options.duration / 5)
        for group, wait in wait_of.items():
            place = (group.time - options.start) // 5
            worst[place] = max(worst[place], wait)
        yield f"  {reader}: {percentiles(list(wait_of.values()))} | {' '.join(f'{wait:.1f}' for wait in worst)}"
    for fault in options.fault_at:
        first = waits["the first"].items()
        soon = [wait for group, wait in first if fault <= group.time + 1 + wait and group.time < fault + 30]
        yield f"  in the 30 s after +{fault - options.start:.0f}: {percentiles(soon)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--start", type=int, required=True, help="the Unix second at which the traffic started")
    parser.add_argument("--duration", type=int, required=True, help="seconds of traffic")
    parser.add_argument("--apart", help="time this site's paths apart from the rest")
    parser.add_argument("--fault-at", type=float, action="append", default=[], help="a Unix time (repeat for each)")
    options = parser.parse_args()
    entries = [json.loads(line) for file in options.record.glob("*.jsonl") for line in file.open()]
    answers = [parse_answer(entry) for entry in entries if "groups" in entry]
    print(
        f"{len(answers)} answers with {sum(group['rows'] for answer in answers for group in answer.groups.values())} "
        f"rows; {sum(bool(answer.unavailable) for answer in answers)} named something unavailable; "
        f"{sum('error' in entry for entry in entries)} requests failed"
    )
    print(*describe_time_to_final(answers, options), sep="\n")
    violations = judge(answers, options.start, options.start + options.duration)
    for rule, examples in sorted(violations.items()):
        print(f"{rule}: {len(examples)}, such as", *examples[:: math.ceil(len(examples) / 4)], sep="\n  ")
    if violations:
        raise SystemExit(1)
    print("no violation")


if __name__ == "__main__":
    main()
