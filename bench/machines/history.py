#!/usr/bin/env python3
"""Judges a record made by record.py against the promises, using nothing but what readers were told.

It shares no code with the product or the emulator. Each answer is held against all that any collector had answered
before that request was made, so readers that race prove nothing against each other. A group is the rows of one second,
direction and segment. These are the violations:

    final_changed, final_turned_provisional   A final group was later read otherwise, on any collector
    final_vanished, loss_vanished             An answer left a group out, and its `omissions` did not say so
    loss_taken_back                           A row's loss fell, in provisional rows too
    half_final, row_repeated                  A group had rows in both states, or one row twice
    step_final_too_soon                       A leg or transit was final before the other of the two, or before `wan`
    stream_repeated, stream_skipped           A stream did not give each final group once
    minute_differs, classes_differ            A minute is not the sum of its seconds, or a path that of its classes
    flow_sparser_than_path                    A flow's `one_in` is above its path's, which is then no even sample
    status_too_early                          After the traffic, a row before `oldest_unfinished` was provisional
    late, never_final                         A second outside an outage was not final within 10 s
    backlog_late                              An outage's second was not final within 60 s of the outage's end
    served_late                               One collector gave a second later than it owed it

record.defects_of has the rules that one row can break alone. An omission that gives only a shard's number excuses that
shard's paths. One that says the collector is cut off or starting excuses any, and the log counts those that name none.
"""

import argparse
import ctypes
import gc
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import cache, cached_property
from itertools import takewhile
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
Violation = tuple[str, str]

PROMISED_S = 10
READERS_APART_S = 1  # Two readers cannot hear at one instant of a second that an outage held until nearly its limit.
BACKLOG_S = 60
MINUTE_S = 60
REACH_BEFORE_S, REACH_AFTER_S = 1, 4
FIRST = "the first"
KINDS_FOR_ALL_PATHS = ("cut_off", "starting")
KINDS_FOR_NAMED_PATHS = ("provisional", "unreachable", "lacking", "lost")
SHARDS = 48
STEPS = ("leg", "transit")


@cache
def shard_of(site: str, other_site: str) -> int:
    """As store/inventory.cpp has it."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    low, high = sorted(xxh3(name, len(name)) % 2**32 for name in (site.encode(), other_site.encode()))
    mixed = (low << 32 | high) * 0x9E3779B97F4A7C15 % 2**64
    return int((mixed >> 32) * SHARDS >> 32)


class Group(NamedTuple):
    """The rows that turn final together."""

    time: int
    src_site: str
    dst_site: str
    segment: str
    kind: str


@dataclass
class Gap:
    """One entry of `omissions`."""

    kind: str
    pairs: set[frozenset[str]] | None
    shard: int | None
    times: list[Json] | None

    @classmethod
    def parse(cls, entry: Json) -> "Gap":
        pairs = None if entry["lanes"] is None else {frozenset(lane) for lane in entry["lanes"]}
        return cls(entry["kind"], pairs, entry.get("shard"), entry["times"])

    def has(self, group: Group) -> bool:
        end = group.time + (MINUTE_S if group.kind == "minute" else 1)
        if self.times is not None and not any(time["start"] < end and group.time < time["end"] for time in self.times):
            return False
        if self.kind not in KINDS_FOR_ALL_PATHS + KINDS_FOR_NAMED_PATHS:
            return False
        if self.pairs is not None:
            return {group.src_site, group.dst_site} in self.pairs
        return self.kind in KINDS_FOR_ALL_PATHS or self.shard == shard_of(group.src_site, group.dst_site)


@dataclass
class Answer:
    api: str
    route: str
    query: Json
    asked: float
    answered: float
    omissions: list[Json]
    groups: dict[Group, Json]

    @cached_property
    def kind(self) -> str:
        if "by" in self.query:
            return "class"
        return "minute" if "step" in self.query else "flow" if self.route == "flows" else "path"

    @cached_property
    def gaps(self) -> list[Gap]:
        return [Gap.parse(entry) for entry in self.omissions]

    def covers(self, group: Group) -> bool:
        query = self.query
        return bool(
            self.kind == group.kind
            and query.get("segment", group.segment) == group.segment
            and query.get("src_site", group.src_site) == group.src_site
            and query.get("dst_site", group.dst_site) == group.dst_site
            and query["start"] <= group.time < query.get("end", math.inf)
        )

    def names(self, group: Group, final: bool) -> bool:
        """Whether `omissions` told the reader that these rows may be missing."""
        return any(gap.has(group) and not (final and gap.kind == "provisional") for gap in self.gaps)


@dataclass
class Life:
    """What any reader had been told of one group, and when first."""

    final: Json | None = None
    final_at: float = math.inf
    had_packets: bool = False
    lost_at: dict[tuple[str, int], float] = field(default_factory=dict)


def parse_answer(entry: Json) -> Answer:
    groups = {}
    for name, summary in entry["groups"].items():
        second, *rest = name.split()
        groups[Group(int(second), *rest)] = summary
    fields = [entry[name] for name in ("api", "route", "query", "asked", "answered", "omissions")]
    return Answer(*fields, groups=groups)  # type: ignore[misc]


def trace_lives(answers: list[Answer]) -> dict[Group, Life]:
    lives: dict[Group, Life] = defaultdict(Life)
    for answer in sorted(answers, key=lambda answer: answer.answered):
        for group, summary in answer.groups.items():
            life = lives[group]
            life.had_packets |= any(summary["counts"])
            if summary["final"] and life.final is None:
                life.final, life.final_at = summary, answer.answered
            for loss in summary["lost"].items():
                life.lost_at.setdefault(loss, answer.answered)
    return dict(lives)


def judge_group(answer: Answer, group: Group, life: Life) -> Iterator[Violation]:
    """Holds one answer against what was known before it was asked for."""
    since_final = answer.asked - life.final_at
    summary = answer.groups.get(group)
    if summary is None:
        if since_final > 0 and not answer.names(group, final=True):
            yield "final_vanished", f"{since_final:.2f} s after it was first read as final"
        elif min(life.lost_at.values(), default=math.inf) < answer.asked and not answer.names(group, final=False):
            yield "loss_vanished", ""
        return
    yield from ((defect, "") for defect in summary["defects"])
    if summary["final"] and life.final and summary["digest"] != life.final["digest"]:
        yield "final_changed", f"{life.final['rows']} rows, then {summary['rows']}"
    if not summary["final"] and since_final > 0:
        yield "final_turned_provisional", f"{since_final:.2f} s after it was first read as final"
    for (key, lost), at in life.lost_at.items():
        if summary["lost"].get(key, 0) < lost and (summary["final"] or at < answer.asked):
            yield "loss_taken_back", f"{key} had {lost}, {answer.asked - at:.2f} s before; final: {summary['final']}"


def judge_answers(answers: list[Answer], lives: dict[Group, Life], start: int) -> Iterator[Violation]:
    by_end: dict[tuple[int, str, str], list[Group]] = defaultdict(list)
    for group in lives:
        by_end[group.time, "src_site", group.src_site].append(group)
        by_end[group.time, "dst_site", group.dst_site].append(group)
    for answer in answers:
        due = set(answer.groups)
        if answer.route != "stream":
            seconds = range(answer.query["start"], answer.query["end"])
            end = "src_site" if "src_site" in answer.query else "dst_site"
            site = answer.query[end]
            due |= set(filter(answer.covers, {group for at in seconds for group in by_end[at, end, site]} - due))
        for group in due:
            for rule, detail in judge_group(answer, group, lives[group]):
                where = f"{answer.api} at +{answer.asked - start:.1f}, second +{group.time - start}"
                yield rule, f"{where} {' '.join(group[1:])} {detail}"


def split_streams(answers: list[Answer]) -> list[list[Answer]]:
    """The pages of each stream, in order."""
    streams = defaultdict(list)
    for answer in sorted(answers, key=lambda answer: answer.answered):
        if answer.route == "stream":
            streams[answer.api, answer.query.get("src_site")].append(answer)
    return list(streams.values())


def was_placeholder(group: Group, lives: dict[Group, Life]) -> bool:
    """An empty transit row names a late hub. If nothing passed that hub, the legs turn final with no transit."""
    legs = lives.get(group._replace(segment="leg"))
    return group.segment == "transit" and not lives[group].had_packets and bool(legs and legs.final)


def judge_stream(pages: list[Answer], lives: dict[Group, Life], end: int) -> Iterator[Violation]:
    """It must give each final group once, unless every page from well after it was final names it as unavailable."""
    api = pages[0].api
    given: set[Group] = set()
    for page in pages:
        yield from (("stream_repeated", f"{api} {group}") for group in given.intersection(page.groups))
        given.update(page.groups)
    site = pages[0].query.get("src_site")
    for group in filter(pages[0].covers, [g for g in lives if site in (None, g.src_site) and g not in given]):
        life = lives[group]
        if life.final is None and group.time < end and not was_placeholder(group, lives):
            yield "never_final", f"{api} {group}"
        later = list(takewhile(lambda page: life.final_at + PROMISED_S < page.asked, reversed(pages)))
        if not all(page.names(group, final=True) for page in later):
            was_behind = all(page.groups for page in later)
            yield "stream_skipped", f"{api} {group}, " + ("with more to come" if was_behind else "though it ran dry")


def judge_minutes(answers: list[Answer], lives: dict[Group, Life]) -> Iterator[Violation]:
    """Once a minute is final, its seconds are final and add up to it."""
    wide = [a for a in answers if a.route == "paths" and a.query["end"] - a.query["start"] >= MINUTE_S]
    for minute, life in lives.items():
        if minute.kind != "minute" or life.final is None:
            continue
        seconds = [minute._replace(time=minute.time + n, kind="path") for n in range(MINUTE_S)]
        for answer in wide:
            is_due = life.final_at < answer.asked and all(map(answer.covers, seconds))
            if is_due and not answer.names(minute, final=True):
                parts = [answer.groups[second] for second in seconds if second in answer.groups]
                counts = [sum(column) for column in zip(*(part["counts"] for part in parts if part["final"]))]
                if counts != life.final["counts"] or not all(part["final"] for part in parts):
                    yield "minute_differs", f"{answer.api} {minute}: {life.final['counts']}, but its seconds {counts}"


def judge_steps(answers: list[Answer], lives: dict[Group, Life]) -> Iterator[Violation]:
    """Legs and transits turn final together, and no sooner than `wan`."""
    for answer in answers:
        for group, summary in answer.groups.items():
            if group.segment in ("wan", *STEPS) and not summary["final"]:
                steps = (lives.get(group._replace(segment=step)) for step in STEPS)
                if any(step and step.final_at < answer.asked for step in steps):
                    yield "step_final_too_soon", f"{answer.api} {group} was still provisional"


def judge_parts(lives: dict[Group, Life]) -> Iterator[Violation]:
    """Holds final classes and flows against their path's rows."""
    finals = {group: life.final for group, life in lives.items() if life.final}
    for group, parts in finals.items():
        if (path := finals.get(group._replace(kind="path"))) is None:
            continue
        if group.kind == "class" and parts["counts"] != path["counts"]:
            yield "classes_differ", f"{group}: {parts['counts']}, but the path {path['counts']}"
        for probe, one_in in parts["sparsest"].items() if group.kind == "flow" else ():
            if one_in > path["sparsest"].get(probe, one_in):
                yield "flow_sparser_than_path", f"{group} from {probe}: 1 in {one_in}, but the path {path['sparsest']}"


def judge_statuses(answers: list[Answer], statuses: Sequence[Json], end: int) -> Iterator[Violation]:
    """Once the traffic is over, a status vouches for the seconds before `oldest_unfinished`."""
    claims = [(e["answered"], min(end, e["status"]["oldest_unfinished"] or end)) for e in statuses if e["asked"] >= end]
    for answer in answers:
        vouched_until = max((until for at, until in claims if at < answer.asked), default=0)
        for group, summary in answer.groups.items():
            if group.kind != "minute" and group.time < vouched_until and not summary["final"]:
                yield "status_too_early", f"{answer.api} {answer.asked - end:.1f} s after the traffic, {group}"


def judge(answers: list[Answer], start: int, end: int, statuses: Sequence[Json] = ()) -> dict[str, list[str]]:
    lives = trace_lives(answers)
    violations = [*judge_answers(answers, lives, start), *judge_minutes(answers, lives)]
    violations += [*judge_statuses(answers, statuses, end), *judge_steps(answers, lives), *judge_parts(lives)]
    for pages in split_streams(answers):
        violations += judge_stream(pages, lives, end)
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


def is_apart(group: Group, options: argparse.Namespace) -> bool:
    """Only legs and transits may wait for a hub's probes."""
    sites = options.apart + (options.spoke if group.segment in STEPS else [])
    return group.src_site in sites or group.dst_site in sites


def time_streams(answers: list[Answer], options: argparse.Namespace) -> dict[str, dict[Group, float]]:
    """Time to final at each collector, and at whichever had the rows first."""
    waits: dict[str, dict[Group, float]] = defaultdict(dict)
    for answer in sorted(answers, key=lambda answer: answer.answered):
        for group in answer.groups if answer.route == "stream" else ():
            if 0 <= group.time - options.start < options.duration:
                for reader in (answer.api, FIRST):
                    waits[reader].setdefault(group, answer.answered - group.time - 1)
    return waits


def is_in_outage(group: Group, options: argparse.Namespace) -> bool:
    """A verdict reads a little before its second, and until the loss wait after it is over."""
    if not options.outage or (options.apart and not is_apart(group, options)):
        return False
    begin, end = options.outage
    return bool(begin - REACH_AFTER_S <= group.time - options.start < end + REACH_BEFORE_S)


def describe_waits(title: str, wait_of: dict[Group, float], options: argparse.Namespace) -> str:
    worst = [0.0] * math.ceil(options.duration / 5)
    for group, wait in wait_of.items():
        place = (group.time - options.start) // 5
        worst[place] = max(worst[place], wait)
    return f"  {title}: {percentiles(list(wait_of.values()))} | {' '.join(f'{wait:.1f}' for wait in worst)}"


def describe_return(first: dict[Group, float], options: argparse.Namespace) -> str:
    """Live means that a whole second from after the outage is final."""
    returned = options.start + options.outage[1]
    final_at: dict[int, float] = defaultdict(float)
    for group, wait in first.items():
        if is_apart(group, options) or not options.apart:
            final_at[group.time] = max(final_at[group.time], group.time + 1 + wait - returned)
    live = min((at for second, at in final_at.items() if second >= returned), default=math.inf)
    backlog = max((at for second, at in final_at.items() if second < returned), default=math.inf)
    return f"  after the outage: live again in {live:.1f} s, and the backlog final in {backlog:.1f} s"


def describe_time_to_final(waits: dict[str, dict[Group, float]], options: argparse.Namespace) -> Iterator[str]:
    yield "time to final in seconds, then the worst of each 5 s of traffic:"
    for reader, wait_of in sorted(waits.items()):
        yield describe_waits(reader, {g: wait for g, wait in wait_of.items() if not is_apart(g, options)}, options)
    first = waits[FIRST]
    if options.apart:
        yield describe_waits("set apart", {g: wait for g, wait in first.items() if is_apart(g, options)}, options)
    owed = {group: wait for group, wait in first.items() if not is_in_outage(group, options)}
    for fault in options.fault_at:
        at = options.start + fault
        soon = [wait for group, wait in owed.items() if at <= group.time + 1 + wait and group.time < at + 30]
        yield f"  in the 30 s after +{fault:.0f}: {percentiles(soon)}"
    if options.outage:
        yield describe_return(first, options)


def describe_overdue(answers: list[Answer]) -> str:
    named = Counter(
        probe
        for answer in answers
        for group, summary in answer.groups.items()
        if group.kind != "minute" and not summary["final"] and group.time + 1 + PROMISED_S < answer.asked
        for probe in summary["waiting_for"] or ["nobody"]
    )
    return f"overdue rows named {len(named)} as late, most often {named.most_common(5)}"


def describe_finals(answers: list[Answer]) -> str:
    """Shows which kinds of row the run really tried."""
    finals = {group for answer in answers for group, summary in answer.groups.items() if summary["final"]}
    counts = Counter(group.segment if group.kind == "path" else group.kind for group in finals)
    return f"final groups read: {', '.join(f'{count} {name}' for name, count in sorted(counts.items()))}"


def find_late(first: dict[Group, float], options: argparse.Namespace) -> Iterator[Violation]:
    for group, wait in first.items():
        second = group.time - options.start
        if wait <= PROMISED_S:
            continue
        example = f"second +{second} {' '.join(group[1:])} took {wait:.1f} s"
        if not is_in_outage(group, options):
            yield "late", example
        elif second + 1 + wait > options.outage[1] + BACKLOG_S:
            yield "backlog_late", example


def find_served_late(api: str, waits: dict[str, dict[Group, float]], options: argparse.Namespace) -> Iterator[str]:
    """Every collector owes a second in the promised time: from its end, its being final if late, or its own return."""
    absences = sorted((float(begin), float(end)) for url, begin, end in options.absent if url == api)
    wait_of = waits.get(api, {})
    for group, first in waits[FIRST].items():
        ended = group.time + 1 - options.start
        due = ended + PROMISED_S + (first if first > PROMISED_S else 0)
        if is_in_outage(group, options):
            due = max(due, ended + first + READERS_APART_S)
        for begin, end in absences:
            if begin <= due:
                due = max(due, end + PROMISED_S)
        wait = wait_of.get(group, math.inf)
        if due < min(ended + wait, options.duration + options.settle):
            yield f"{api} second +{ended - 1} {' '.join(group[1:])} took {wait:.1f} s, and {first:.1f} s elsewhere"


def judge_times(waits: dict[str, dict[Group, float]], apis: set[str], options: argparse.Namespace) -> list[Violation]:
    served_late = (example for api in sorted(apis) for example in find_served_late(api, waits, options))
    return [*find_late(waits[FIRST], options), *(("served_late", example) for example in served_late)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--start", type=int, required=True, help="the Unix second at which the traffic started")
    parser.add_argument("--duration", type=int, required=True, help="seconds of traffic")
    parser.add_argument("--apart", action="append", default=[], help="time this site's paths apart (repeat for each)")
    parser.add_argument("--spoke", action="append", default=[], help="a site whose `via` lists one of those")
    parser.add_argument("--outage", type=int, nargs=2, help="seconds of traffic that may be late: those apart, or all")
    parser.add_argument("--fault-at", type=float, action="append", default=[], help="a second of traffic (repeatable)")
    parser.add_argument("--settle", type=int, default=15, help="seconds for which the readers went on afterwards")
    absent = "a collector was down, frozen or cut off for these seconds of traffic (repeatable)"
    parser.add_argument("--absent", nargs=3, metavar=("URL", "FROM", "UNTIL"), action="append", default=[], help=absent)
    options = parser.parse_args()
    gc.disable()  # The record has millions of objects and no cycles.
    entries = [json.loads(line) for file in options.record.glob("*.jsonl") for line in file.open()]
    answers = [parse_answer(entry) for entry in entries if "groups" in entry]
    print(
        f"{len(answers)} answers with {sum(group['rows'] for answer in answers for group in answer.groups.values())} "
        f"rows; {sum(bool(answer.omissions) for answer in answers)} named something unavailable, "
        f"{sum(any(gap.pairs is None for gap in answer.gaps) for answer in answers)} without saying which paths; "
        f"{sum('error' in entry for entry in entries)} requests failed"
    )
    statuses = [entry for entry in entries if "status" in entry]
    print(f"{len(statuses)} statuses; {describe_overdue(answers)}", describe_finals(answers), sep="\n")
    waits = time_streams(answers, options)
    print(*describe_time_to_final(waits, options), sep="\n")
    violations = judge(answers, options.start, options.start + options.duration, statuses)
    for rule, example in judge_times(waits, {entry["api"] for entry in entries}, options):
        violations.setdefault(rule, []).append(example)
    for rule, examples in sorted(violations.items()):
        print(f"{rule}: {len(examples)}, such as", *examples[:: math.ceil(len(examples) / 4)], sep="\n  ")
    if violations:
        raise SystemExit(1)
    print("no violation")


if __name__ == "__main__":
    main()
