#!/usr/bin/env python3
"""Sums up what meter.py sampled: a process's CPU and memory, or the peak rate of a site's link.

It fails if either is over its limit.
"""

import argparse
import json
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

Sample = dict[str, Any]

MIB = 1 << 20
STEADY_S = 5
OVER = "over_"


def describe_link(samples: list[Sample], options: argparse.Namespace) -> Iterator[str]:
    """The counter was read between `before` and `after`, so the shortest span that two readings allow is used."""
    peak = max((b["sent_bytes"] - a["sent_bytes"]) / (b["before"] - a["after"]) for a, b in pairwise(samples))
    yield f"the busiest 100 ms sent {peak * 8 / 1e6:.2f} Mb/s"
    if peak * 8 / 1e6 >= options.most_mbps:
        yield f"{OVER}budget: the limit is {options.most_mbps} Mb/s"


def describe_machine(samples: list[Sample], options: argparse.Namespace) -> str:
    """Near 100%, a late second may be the machine's doing. It excuses nothing."""
    shares = []
    for begin in range(options.start, options.start + options.duration, STEADY_S):
        ticks = [sample["cores"] for sample in samples if begin <= sample["before"] < begin + STEADY_S]
        total = ticks[-1]["all"] - ticks[0]["all"] if ticks else 0
        shares.append(f"{100 - 100 * (ticks[-1]['idle'] - ticks[0]['idle']) / total:.0f}" if total > 0 else "-")
    return f"the machine was busy, in % of each {STEADY_S} s: {' '.join(shares)}"


def cores_between(samples: list[Sample], process: str, counter: str, begin: float, end: float) -> float:
    uses = [sample[process][counter] for sample in samples if begin <= sample["before"] < end and sample[process]]
    return float(sum(max(0.0, b - a) for a, b in pairwise(uses)) / (end - begin))


def describe_process(samples: list[Sample], options: argparse.Namespace) -> Iterator[str]:
    process, calm_until = options.process, options.start + options.calm_until
    sizes = [(sample["before"], sample[process]["bytes"] / MIB) for sample in samples if sample[process]]
    steady = max((size for at, size in sizes if at < calm_until), default=0)
    peak = max((size for _, size in sizes), default=0)
    yield f"memory: {steady:.0f} MiB before the faults, {peak:.0f} MiB at the peak"
    if peak > options.most_mib:
        yield f"{OVER}memory: the limit is {options.most_mib} MiB"
    spans = range(options.start, options.start + options.duration, STEADY_S)
    for title, counter in (("cores", "cpu_s"), ("of which the main thread", "main_cpu_s")):
        cores = (cores_between(samples, process, counter, begin, begin + STEADY_S) for begin in spans)
        yield f"{title}, each {STEADY_S} s: {' '.join(f'{some:.1f}' for some in cores)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path)
    parser.add_argument("--start", type=int, required=True, help="the Unix second at which the traffic started")
    parser.add_argument("--duration", type=int, required=True, help="seconds of traffic")
    parser.add_argument("--calm-until", type=float, required=True, help="seconds of traffic before the first fault")
    parser.add_argument("--most-mib", type=int, default=1024, help="the memory that the process may take")
    parser.add_argument("--most-mbps", type=float, default=20, help="a hundredth of the link")
    subject = parser.add_mutually_exclusive_group(required=True)
    subject.add_argument("--process", help="the name of its pid file, without the suffix")
    subject.add_argument("--link", action="store_true")
    options = parser.parse_args()
    # A power loss can cut a line short.
    lines = [line for line in options.samples.open() if line.count('"before"') == 1 and line.endswith("}\n")]
    samples = list(map(json.loads, lines))
    report = list((describe_link if options.link else describe_process)(samples, options))
    print(*report, describe_machine(samples, options), sep="\n")
    if any(line.startswith(OVER) for line in report):
        raise SystemExit(1)


if __name__ == "__main__":
    main()
