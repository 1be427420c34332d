"""What is asked of the cluster, the same in SQL, and how the two answers are compared."""

import dataclasses
import functools
import math
from collections.abc import Callable, Iterator
from typing import Any

from plain_sums import PlainSums, Rows

FLOW = ("src", "dst", "src_port", "dst_port", "proto", "dscp")
SUMS = (
    "sum(sent)::BIGINT AS sent, sum(lost)::BIGINT AS lost, max(delay) AS delay, max(variation) AS variation, "
    "sum(delay_sum) / nullif(sum(sent - lost), 0) AS mean"
)
WATCHES = {"telecommand": "dst_port = 7001", "voice": "dscp = 46"}
Figures = dict[tuple[Any, ...], tuple[float | None, ...]]


@dataclasses.dataclass
class Question:
    name: str
    goal: float | None
    route: str
    parameters: dict[str, Any]
    sql: str
    compare: Callable[[Any, Rows], str | None]

    def fault_in(self, answer: Any, truth: Rows) -> str | None:
        if answer["unavailable"]:
            return f"it lacks {answer['unavailable'][0]}"
        return self.compare(answer, truth) if truth else "there are no rows to check it against"


def difference(found: Figures, true: Figures, count: int) -> str | None:
    """Counts must be equal, and times are rounded to a tenth of a microsecond."""
    if count != len(true):
        return f"it has {count} entries, and not {len(true)}"
    for key, figures in true.items():
        if key not in found:
            return f"it lacks {key}"
        for one, other in zip(found[key], figures):
            if one != other and (one is None or other is None or not math.isclose(one, other, abs_tol=0.11)):
                return f"{key} has {found[key]}, and not {figures}"
    return None


def compare_flows(answer: Any, truth: Rows) -> str | None:
    found: Figures = {}
    for row in answer["rows"]:
        delay, variation = row["delay_us"] or {}, row["variation_us"] or {}
        key = (row["time"], *(row["flow"][name] for name in FLOW))
        found[key] = (row["sent"], row["lost"], delay.get("max"), variation.get("max"), delay.get("mean"))
    figures = ("sent", "lost", "delay", "variation", "mean")
    true = {(row["start"], *(row[name] for name in FLOW)): tuple(row[name] for name in figures) for row in truth}
    return difference(found, true, len(answer["rows"]))


def compare_ranking(
    sums: PlainSums, start: int, end: int, where: str, score: str, answer: Any, truth: Rows
) -> str | None:
    """Any of the flows that tie will do, so the scores are compared, and then the rows that were chosen."""
    scores = [row["lost"] if score == "lost" else row[f"{score}_us"]["max"] for row in answer["rows"]]
    if scores != [row[score] for row in truth]:
        return f"its scores are {scores}, and not {[row[score] for row in truth]}"
    chosen = ", ".join(str(tuple(row["flow"][name] for name in FLOW)) for row in answer["rows"])
    where += f" AND ({', '.join(FLOW)}) IN (VALUES {chosen})"
    return compare_flows(answer, sums.rows(flow_sums(start, end, where)))


def compare_outages(planted: Rows, answer: Any, truth: Rows) -> str | None:
    """`truth` has the samples that each second lost on the paths that it had down."""
    names = ("start", "end", "site", "carrier")
    listed = [one for one in answer["incidents"] if one["kind"] == "outage" and len(one["paths"]) > 2]
    true: Figures = {
        tuple(one[name] for name in names): (
            sum(row["lost"] for row in truth if one["start"] <= row["time"] < one["end"]),
        )
        for one in planted
    }
    return difference({tuple(one[name] for name in names): (one["lost"],) for one in listed}, true, len(listed))


def compare_report(planted: Rows, answer: Any, truth: Rows) -> str | None:
    names = ("src_site", "dst_site", "carrier", "watch")
    lines = [line for line in answer["lines"] if line["sent"]]
    found: Figures = {
        tuple(line[name] for name in names): (
            line["sent"],
            line["lost"],
            line["mean_delay_ms"] and 1000 * line["mean_delay_ms"],
        )
        for line in lines
    }
    true: Figures = {
        tuple(row[name] for name in names): (row["sent"], row["lost"], row["mean"])
        for row in truth
        if row["time"] is None
    }
    return difference(found, true, len(lines)) or compare_outages(
        planted, answer, [row for row in truth if row["time"]]
    )


def during(start: int, end: int) -> str:
    return f"time >= {start} AND time < {end}"


def flow_sums(start: int, end: int, where: str, step: int = 0) -> str:
    row_start = f"time // {step} * {step}" if step else start
    columns = f"{row_start} AS start, {', '.join(FLOW)}, {SUMS}"
    return f"SELECT {columns} FROM flows WHERE {during(start, end)} AND {where} GROUP BY ALL"


def seconds_down(where: str) -> str:
    return f"SELECT time, carrier, sum(lost)::BIGINT AS lost FROM paths WHERE {where} AND lost = sent GROUP BY ALL"


def report(name: str, goal: float, start: int, facts: Any) -> Question:
    where = f"{during(start, facts['end'])} AND carrier = 'Blue' AND NOT ({during(*facts['maintenance'])})"
    sources = {"NULL": "paths WHERE true"} | {f"'{watch}'": f"flows WHERE {test}" for watch, test in WATCHES.items()}
    parts = [
        f"SELECT src_site, dst_site, carrier, {watch}::TEXT AS watch, {SUMS} FROM {source} AND {where} GROUP BY ALL"
        for watch, source in sources.items()
    ]
    planted = [one for one in facts["outages"] if one["start"] >= start and one["carrier"] == "Blue"]
    sql = " UNION ALL BY NAME ".join([*parts, seconds_down(where)])
    parameters = {"start": start, "end": facts["end"], "carrier": "Blue"}
    return Question(name, goal, "report", parameters, sql, functools.partial(compare_report, planted))


def ranking(name: str, goal: float | None, start: int, end: int, order: str, sums: PlainSums, **only: int) -> Question:
    score = "lost" if order == "loss" else order
    where = " AND ".join(f"{column} = {value}" for column, value in only.items()) or "true"
    parameters = {"start": start, "end": end, "segment": "wan", "step": "all", "order": order, "limit": 100, **only}
    sql = f"FROM ({flow_sums(start, end, where)}) ORDER BY {score} DESC NULLS LAST LIMIT 100"
    return Question(
        name, goal, "flows", parameters, sql, functools.partial(compare_ranking, sums, start, end, where, score)
    )


def questions(facts: Any, sums: PlainSums) -> Iterator[Question]:
    start, end = facts["month_start"], facts["end"]
    month = {"start": start, "end": end}
    yield report("Month's report, watches and incidents", 1, start, facts)
    yield report("Year's report, watches and incidents", 3, facts["year_start"], facts)
    compare = functools.partial(compare_outages, [one for one in facts["outages"] if one["start"] >= start])
    yield Question(
        "Month's incidents, all segments", None, "incidents", month, seconds_down(during(start, end)), compare
    )

    # The busiest flow of the busiest path.
    flow = sums.rows(
        "SELECT src, dst FROM flows WHERE src_site = 's00' AND dst_site = 's01' ORDER BY sent DESC LIMIT 1"
    )[0]
    for name, step in (("One flow's month", 0), ("One flow's month, by the hour", 3600)):
        sql = flow_sums(start, end, "src = '{src}' AND dst = '{dst}'".format(**flow), step)
        yield Question(name, 1, "flows", {**month, **flow, "segment": "wan", "step": step or "all"}, sql, compare_flows)

    for period, goal, since in (("minute", 0.2, end - 60), ("day", 1, end - 86400), ("month", 3, start)):
        for order in ("loss", "delay", "variation"):
            yield ranking(f"Worst 100 of a {period}, by {order}", goal, since, end, order, sums)

    yield ranking("Other filter: a port's worst, by delay", None, start, end, "delay", sums, dst_port=53)
    port = sums.rows("SELECT max(src_port) AS src_port FROM flows WHERE " + during(start, end))[0]
    for name, step in (("Other filter: a rare port's month", 0), ("Other filter: the same by the minute", 60)):
        sql = flow_sums(start, end, "src_port = {src_port}".format(**port), step)
        parameters = {**month, **port, "segment": "wan", "step": step or "all"}
        yield Question(name, None, "flows", parameters, sql, compare_flows)
