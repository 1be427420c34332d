#!/usr/bin/env python3
"""Upgrades a cluster from an earlier release's binary, and checks the rows before, during and after.

Each span of traffic is judged by the release that made it, since the emulator's packets differ between releases.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from itertools import product
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlencode

from trial import ABSENT, Trial

Json = dict[str, Any]

REFERENCE_LOAD = ["--scenario=reference", "--sites=4"]
# A file's stamps are never moved, so captures need clocks that are right. Some of the reference's are 5 s off.
PLAIN_LOAD = ["--scenario=plain", "--sites=4"]
SEGMENT_KEY = ("time", "seconds", "src_site", "dst_site", "segment")
ROW_KEY = (*SEGMENT_KEY, "from", "flow")
PAST_S = 200
SETTLED_WITHIN_S = 110
# Only a full page of 256 blocks is rolled up. Live traffic makes a block a second or more, and a replay far fewer.
ROLLED_UP_WITHIN_S = 280
LIVE_S = 60
MIXED_S = 10
READY_WITHIN_S = 20
PCAP_HEADER = bytes.fromhex("d4c3b2a1 02000400 00000000 00000000 ffff0000 01000000")


class View(NamedTuple):
    start: int
    end: int
    steps: tuple[int, ...]


def get(collector: Json, route: str, **query: Any) -> Any:
    with urllib.request.urlopen(f"{collector['api']}/api/v1/{route}?{urlencode(query)}", timeout=60) as reply:
        return json.load(reply)


def final_rows(collector: Json, view: View) -> Iterator[tuple[str, Json]]:
    for route, step in product(("paths", "flows"), view.steps):
        query = {"start": view.start, "end": view.end, "step": step, "state": "final"}
        while True:
            page = get(collector, route, **query)
            if page["unavailable"]:
                sys.exit(f"{collector['name']} lacks {page['unavailable']}")
            yield from ((json.dumps([step, *(row[name] for name in ROW_KEY)]), row) for row in page["rows"])
            if page["next"] is None:
                break
            query["cursor"] = page["next"]


def changed_fields(old: Json, new: Json) -> Iterator[str]:
    """A release may add fields."""
    for name, value in old.items():
        if isinstance(value, dict) and isinstance(new.get(name), dict):
            yield from (f"{name}.{inner}" for inner in changed_fields(value, new[name]))
        elif value != new.get(name):
            yield name


def same_rows(collector: Json, before: dict[str, Json], view: View) -> Iterator[tuple[str, bool]]:
    after = dict(final_rows(collector, view))
    yield f"{collector['name']} has the same {len(before)} final rows", after.keys() == before.keys() != set()
    changed = Counter(name for key in before.keys() & after for name in changed_fields(before[key], after[key]))
    yield f"no field of theirs has changed {dict(changed) or ''}", not changed


def kept_rows(trial: Trial, before: dict[str, Json], view: View) -> Iterator[tuple[str, bool]]:
    """A release may settle what the earlier one left waiting, but may add no row to a segment that was final."""
    after = dict(final_rows(trial.collectors[0], view))
    added = {key: row for key, row in after.items() if key not in before}
    settled, were_final = (
        {tuple(row[name] for name in SEGMENT_KEY) for row in rows.values()} for rows in (added, before)
    )
    yield f"{len(added)} newly final rows are all of segments that were waiting", settled.isdisjoint(were_final)
    for collector in trial.collectors:
        yield from same_rows(collector, before | added, view)


def verdict(binary: str, *arguments: str) -> tuple[int, bytes, bytes]:
    done = subprocess.run([binary, "verify", *arguments], capture_output=True)
    return done.returncode, done.stdout, done.stderr


def succeeds(trial: Trial, *arguments: str) -> bool:
    return trial.start(*arguments, stdout=subprocess.DEVNULL).wait() == 0


def stored_data(trial: Trial, options: argparse.Namespace) -> Iterator[tuple[str, bool]]:
    """The old release leaves final rows, their evidence, input that waits for one probe, and that probe's spool."""
    past = trial.play_the_past(PAST_S)
    view = View(0, int(time.time()), (1, 60, 3600))
    time.sleep(SETTLED_WITHIN_S)
    before = dict(final_rows(trial.collectors[0], view))
    names = ("rows.jsonl", "seconds.jsonl", "evidence", "backup")
    rows, seconds, evidence, backup = (str(trial.folder / name) for name in names)
    cluster = f"--dir={trial.folder}"
    paths = [row for row in before.values() if not row["flow"]]
    Path(rows).write_text("".join(json.dumps(row) + "\n" for row in paths))
    Path(seconds).write_text("".join(json.dumps(row) + "\n" for row in paths if row["seconds"] == 1))
    yield "the old release saves evidence", succeeds(trial, "verify", rows, cluster, f"--save-evidence={evidence}")

    trial.take_down()
    trial.sojourn = options.new
    trial.bring_up()
    time.sleep(SETTLED_WITHIN_S)
    yield from kept_rows(trial, before, view)
    yield "old seconds verify against old evidence", succeeds(trial, "verify", seconds, f"--evidence={evidence}")
    # The old release warns that its file alone cannot prove some of the roll-ups.
    verdicts = {verdict(binary, rows, f"--evidence={evidence}") for binary in (options.old, options.new)}
    yield "old evidence proves the same roll-ups to both releases", len(verdicts) == 1
    code, _, complaint = verdicts.pop()
    unproved = re.search(rb"(\d+) of \d+ rows do not match", complaint)
    rolled_up = sum(row["seconds"] > 1 for row in paths)
    yield "it proves some of them", int(unproved[1]) < rolled_up if unproved else code == 0
    yield "old rows verify against the cluster", succeeds(trial, "verify", rows, cluster)
    yield "new probes carry on from old spools", trial.play_live(MIXED_S)
    trial.sojourn = options.old
    yield "the old spool completes the old input", trial.check(past, "--readers=0").wait() == 0

    trial.sojourn = options.new
    # After a restore, an answer names as lost the time before the first rows.
    view = View(min(row["time"] for row in before.values() if row["seconds"] == 1), view.end, (1,))
    completed = dict(final_rows(trial.collectors[0], view))
    yield "a backup is made", succeeds(trial, "backup", f"--to={backup}", cluster)
    yield "old rows verify against the backup", succeeds(trial, "verify", rows, f"--backup={backup}")
    trial.take_down()
    shutil.rmtree(trial.folder / "data")
    yield "the backup is restored to empty disks", succeeds(trial, "restore", f"--from={backup}", cluster)
    trial.bring_up()
    yield from same_rows(trial.collectors[0], completed, view)


def roll_ups(trial: Trial, options: argparse.Namespace) -> Iterator[tuple[str, bool]]:
    """The old release runs live until it has stored minutes."""
    yield "the old release's rows are right", trial.play_live(ROLLED_UP_WITHIN_S)
    yield "it has stored minutes", any(trial.folder.glob("data/*/results/*/minutes_*"))
    view = View(0, int(time.time()) // 60 * 60 - 60, (60,))
    before = dict(final_rows(trial.collectors[0], view))
    trial.take_down()
    trial.sojourn = options.new
    trial.bring_up()
    for collector in trial.collectors:
        yield from same_rows(collector, before, view)


def is_ready(collector: Json) -> bool:
    with suppress(OSError):
        views = get(collector, "status")["collectors"]
        return all(view["ready"] and not view["shards_catching_up"] for view in views)
    return False


def restart(trial: Trial, binary: str, entries: list[Json]) -> None:
    for entry in entries:
        os.kill(entry["pid"], signal.SIGTERM)
    time.sleep(2)
    trial.sojourn = binary
    for entry in entries:
        trial.start(*entry["command"][1:], stderr=subprocess.DEVNULL)


def under_load(trial: Trial, options: argparse.Namespace) -> Iterator[tuple[str, bool]]:
    """Probes report throughout, while each collector and its etcd member change release."""
    machines = [list(machine) for machine in zip(trial.etcd, trial.collectors, strict=True)]
    ready = []

    def upgrade() -> None:
        for entries in [sum(machines, [])] if options.together else machines:
            time.sleep(MIXED_S)
            restart(trial, options.new, entries)
            deadline = time.time() + READY_WITHIN_S
            while not is_ready(entries[-1]) and time.time() < deadline:
                time.sleep(0.2)
            ready.append(time.time() < deadline)

    trial.sojourn = options.new if options.probes_first else options.old
    yield "rows are right through the restarts", trial.play_live(LIVE_S, upgrade)
    yield "every restart ends with all collectors ready", all(ready)


def levels(trial: Trial, options: argparse.Namespace) -> Iterator[tuple[str, bool]]:
    """The new release has the next level. Every folder passes from one release to the other, and back."""

    def level() -> Any:
        return get(trial.collectors[0], "status")["level"]

    def play(binary: str) -> bool:
        trial.sojourn = binary
        return trial.play_live(MIXED_S)

    def switch_collectors(binary: str) -> None:
        trial.take_down()
        trial.sojourn = binary
        trial.bring_up()

    def names_the_level(*arguments: str) -> bool:
        process = trial.start(*arguments, stdin=subprocess.PIPE, stderr=subprocess.PIPE)
        return b"is at level" in process.communicate(PCAP_HEADER, READY_WITHIN_S)[1] and process.returncode != 0

    raising = ("raise-level", f"--dir={trial.folder}")
    yield "new probes report to old collectors", play(options.new)
    yield "the status names the collectors as lagging", level()["lagging_collectors"] == ["c1", "c2", "c3"]
    switch_collectors(options.new)
    yield "probes go back, and report to new collectors", play(options.old)
    yield "the status names the probes as lagging", ABSENT in level()["lagging_probes"]
    yield "the level is not raised", not succeeds(trial, *raising)
    switch_collectors(options.old)
    yield "collectors go back", play(options.old)
    switch_collectors(options.new)
    yield "new probes report to new collectors", play(options.new)
    wanted = level()["next"]
    yield "the level is raised", succeeds(trial, *raising) and level()["in_force"] == wanted
    yield "rows are right at the new level", play(options.new)
    trial.take_down()
    trial.sojourn = options.old
    yield "an old collector refuses its folder", names_the_level(*trial.collectors[0]["command"][1:])
    probe = [f"--name={ABSENT}", f"--config={trial.network}", f"--data-dir={trial.folder / 'probes' / ABSENT}"]
    yield "an old probe refuses its folder", names_the_level(
        "probe", *probe, "--read=-", trial.secrets, *trial.addresses
    )


def main() -> None:
    checks = {check.__name__.replace("_", "-"): check for check in (stored_data, roll_ups, under_load, levels)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("check", choices=checks)
    parser.add_argument("--old", required=True, help="the earlier release's binary")
    parser.add_argument("--new", default="build/bin/sojourn")
    parser.add_argument("--together", action="store_true", help="restart all collectors at once, not one at a time")
    parser.add_argument("--probes-first", action="store_true", help="run new probes, which may have to spool at first")
    options = parser.parse_args()
    check = checks[options.check]
    load = REFERENCE_LOAD if check is under_load else PLAIN_LOAD
    failures = 0
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        for claim, holds in check(Trial(options.old, load, Path(folder), stack), options):
            print(f"{'holds' if holds else 'FAILS'}: {claim}", flush=True)
            failures += not holds
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
