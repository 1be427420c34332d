"""Fills a real cluster with a month of made-up history, and times long queries through the API and the commands.

Each answer is checked against DuckDB's plain sum of the same rows, which is timed too. Exits 1 if an answer is wrong or
a goal is missed. See docs/history.md.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from live_traffic import LiveTraffic
from plain_sums import PlainSums
from questions import Question, questions

BUILT = Path(__file__).resolve().parents[2] / "build" / "bin"
REFERENCE_FLOW_SECONDS_AN_HOUR = 500_000 * 3600
# A collector keeps a list of incidents for up to 6 s, and nothing else for as long.
CACHE_SECONDS = 6.5
LEAST_LEAD_OVER_DUCKDB = 2
# Shards commit on a beat of this length, so a smaller difference means nothing.
BEAT_SECONDS = 0.25
MEASURES: list[Callable[[list[float]], float]] = [statistics.median, max]


def read_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/history/month", description=__doc__)
    parser.add_argument("--small", action="store_true", help="a trial, with 8 sites")
    parser.add_argument("--flows", type=int, nargs="+", help="at any one time, for each size (default: 5000 20000)")
    parser.add_argument("--seconds-an-hour", type=int, default=1, help="those that have traffic (default: 1)")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=3, choices=range(1, 100), metavar="N")
    parser.add_argument("--only", default="", help="ask only the questions whose names hold this text")
    parser.add_argument("--keep", type=Path, help="keep the history in this folder, and use what an earlier run left")
    parser.add_argument("--sojourn", default=str(BUILT / "sojourn"))
    parser.add_argument("--filler", default=str(BUILT / "fill_history"))
    parser.add_argument("--duckdb", default="duckdb")
    options = parser.parse_args()
    for name in ("sojourn", "filler", "duckdb"):
        if not shutil.which(getattr(options, name)):
            parser.error(f"there is no program {getattr(options, name)}; build or install it, or give --{name}")
    options.flows = options.flows or ([200, 800] if options.small else [5000, 20000])
    options.cores = len(os.sched_getaffinity(0))
    return options


@contextlib.contextmanager
def running_cluster(sojourn: str, folder: Path) -> Iterator[Any]:
    """Gives what cluster.json holds."""
    command = [sojourn, "up", "--config", str(folder / "network.toml"), "--dir", str(folder / "cluster")]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as up:
        try:
            said = ""
            for line in up.stdout or []:
                said += line
                if line.startswith("Ready."):
                    break
            else:
                sys.exit(f"the cluster did not start:\n{said}")
            yield json.loads((folder / "cluster" / "cluster.json").read_text())
        finally:
            up.terminate()


def ask(api: str, question: Question) -> tuple[float, Any]:
    """Follows `next` to the end. The time leaves out Python's parsing."""
    parameters, rows, took = dict(question.parameters), [], 0.0
    while True:
        began = time.monotonic()
        with urllib.request.urlopen(f"{api}/api/v1/{question.route}?{urllib.parse.urlencode(parameters)}") as reply:
            body = reply.read()
        took += time.monotonic() - began
        answer = json.loads(body)
        rows += answer.get("rows", [])
        if not answer.get("next"):
            return took, {**answer, "rows": rows}
        parameters["cursor"] = answer["next"]


def time_command(sojourn: str, api: str, question: Question) -> float:
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in question.parameters.items()]
    began = time.monotonic()
    ended = subprocess.run([sojourn, question.route, "--api", api, *flags], stdout=subprocess.DEVNULL, check=False)
    return time.monotonic() - began if ended.returncode == 0 else float("inf")


class Trial:
    """One size of history."""

    def __init__(self, options: argparse.Namespace, home: Path, flows: int) -> None:
        self.options = options
        self.misses: list[str] = []
        shape = {
            "sites": 8 if options.small else 40,
            "flows": flows,
            "seconds-an-hour": options.seconds_an_hour,
            "seed": options.seed,
        }
        self.folder = home / "-".join(map(str, shape.values()))
        if not (self.folder / "facts.json").exists():
            flags = [f"--{name}={value}" for name, value in shape.items()]
            # It mostly waits for the disk to sync.
            subprocess.run([options.filler, self.folder, f"--threads={4 * options.cores}", *flags], check=True)
        self.sums = PlainSums(options.duckdb, self.folder / "rows", options.cores)
        facts = json.loads((self.folder / "facts.json").read_text())
        self.questions = [one for one in questions(facts, self.sums) if options.only in one.name]
        stored = sum(file.stat().st_size for file in self.folder.glob("cluster/data/collector-c1/results/*/*"))
        print(
            f"\n{shape['sites']} sites and {flows:,} flows, in {options.seconds_an_hour} s of each hour: "
            f"1 in {REFERENCE_FLOW_SECONDS_AN_HOUR // (flows * options.seconds_an_hour):,} of the reference load's "
            f"flow seconds.\n{self.sums.rows('SELECT count(*) AS n FROM flows')[0]['n']:,} flow rows of wan, "
            f"{stored / 1e9:.2f} GB a collector, {options.cores} cores.",
            flush=True,
        )

    def rounds(self, apis: list[str], measure: Callable[[str, Question], float]) -> dict[str, list[float]]:
        times: dict[str, list[float]] = {question.name: [] for question in self.questions}
        for run in range(self.options.runs):
            time.sleep(CACHE_SECONDS)
            for question in self.questions:
                times[question.name].append(measure(apis[run % len(apis)], question))
        return times

    def run(self) -> dict[str, float]:
        """Returns each question's median time."""
        answers: list[tuple[Question, Any]] = []
        busy: list[tuple[float, float]] = []

        def ask_and_keep(api: str, question: Question) -> float:
            began = time.time()
            took, answer = ask(api, question)
            busy.append((began, time.time()))
            answers.append((question, answer))
            return took

        with running_cluster(self.options.sojourn, self.folder) as cluster, LiveTraffic(cluster) as live:
            apis = [collector["api"] for collector in cluster["collectors"]]
            times = self.rounds(apis, ask_and_keep)
            lags = live.lags(busy)
            commands = self.rounds(apis, lambda api, question: time_command(self.options.sojourn, api, question))
        truths = {one.name: [self.sums.timed(one.sql) for _ in range(self.options.runs)] for one in self.questions}
        for question, answer in answers:
            if fault := question.fault_in(answer, truths[question.name][0][1]):
                self.misses.append(f"{question.name}: WRONG: {fault}")
        print(f"{'Seconds':<42}{'goal':>6}{'median':>9}{'slowest':>9}{'command':>9}{'DuckDB':>9}{'lead':>7}")
        for question in self.questions:
            duckdb = statistics.median(took for took, _ in truths[question.name])
            self.judge(question, times[question.name], statistics.median(commands[question.name]), duckdb)
        self.judge_live(*lags)
        return {name: statistics.median(some) for name, some in times.items()}

    def judge(self, question: Question, times: list[float], command: float, duckdb: float) -> None:
        median = statistics.median(times)
        print(
            f"{question.name:<42}{question.goal or '':>6}{median:9.3f}{max(times):9.3f}{command:9.3f}{duckdb:9.3f}"
            f"{duckdb / median:6.1f}x"
        )
        if command == float("inf"):
            self.misses.append(f"{question.name}: the command failed")
        if question.goal and median > question.goal:
            self.misses.append(f"{question.name}: {median:.2f} s, where the goal is {question.goal}")
        if question.goal and duckdb < LEAST_LEAD_OVER_DUCKDB * median:
            self.misses.append(f"{question.name}: {duckdb / median:.1f} times as fast as DuckDB")

    def judge_live(self, calm: list[float], busy: list[float]) -> None:
        for name, lags in (("between queries", calm), ("during queries", busy)):
            figures = f"median {statistics.median(lags):.2f} s, slowest {max(lags):.2f} s" if lags else "not known"
            print(f"Time to final of {len(lags)} live seconds {name}: {figures}")
        if calm and busy and any(of(busy) > of(calm) + BEAT_SECONDS for of in MEASURES):
            self.misses.append("live seconds were later during queries")


def main() -> int:
    options = read_options()
    misses, medians = [], []
    with tempfile.TemporaryDirectory(prefix="sojourn-month-") as scratch:
        for flows in options.flows:
            trial = Trial(options, (options.keep or Path(scratch)).resolve(), flows)
            medians.append(trial.run())
            misses += [f"{flows:,} flows, {miss}" for miss in dict.fromkeys(trial.misses)]
            if not options.keep:
                shutil.rmtree(trial.folder)
    if len(medians) > 1:
        print(f"\nWith {options.flows[-1] / options.flows[0]:g} times the flows, the time grows by:")
        for name, median in medians[0].items():
            print(f"{name:<42}{medians[-1][name] / median:5.1f}x")
    print("\n" + ("\n".join(f"Missed: {miss}" for miss in misses) or "Every answer is right, and every goal is met."))
    return 1 if misses else 0


if __name__ == "__main__":
    sys.exit(main())
