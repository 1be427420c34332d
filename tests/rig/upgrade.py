#!/usr/bin/python3 -B
"""Upgrades a cluster of 0.7.0 ($RELEASE_0_7) by the changelog, and restores its backups and one of 0.6.0 ($OLD).

Traffic of known fate runs throughout, over a hub, a NAT and multicast. Three probes have a spool when they restart.
After each step, every final row, report and proof must be as before. This takes about five minutes.
Give `0.7` or `0.6` to run that half alone. Exits 1 if anything differs, and 2 if the harness failed.
On a busy machine 0.6.0 may leave over 5% of the replayed time undecided. Its `availability_percent` is then null in
later releases, as the changelog of 0.7.0 says, and this counts that as a difference.
"""

import os
import shutil
import signal
import sys
import time

from rig.claims import CLAIMS, QUERIES, Claims, finished, hubnet, replay, upkeep
from rig.restore_steps import restore

HOUR = 1767225600
T0 = HOUR + 3480
SPOOLING = ["a-h", "hub-b", "n-e"]
SUMS = [query for query in QUERIES if query[1].get("step", 0) >= 60]
REPORTS = [name for name in CLAIMS if not name.endswith("jsonl")]
faults = []


def note(step, found):
    upkeep.say(f"{step}:", "as before" if not found else "\n    ".join(["DIFFERS", *found[:12]]))
    faults.extend(f"{step}: {fault}" for fault in found)


def check(step, claims, **options):
    note(step, [fault for claim in claims for fault in claim.faults(**options)])


def founded(folder, file, flows, release):
    """A cluster with a finished hour that ends in two replayed minutes, and then live traffic."""
    folder.mkdir()
    file["watch"] = [{"name": "command", "proto": "udp", "dst_port": 7000}]
    file["sla"] = [{"max_loss_percent": 1.0}, {"watch": "command", "max_p99_delay_ms": 100}]
    rig = upkeep.Rig(folder, file, flows, etcd=3, binary=os.path.abspath(os.environ[release]))
    rig.start(*rig.etcd, *rig.members)
    upkeep.wait_for(rig.ready, 90, "the collectors")
    replay(rig, T0, 110)
    rig.start(*rig.probes())
    first = rig.measures(90, "the first final rows")
    hours = {"start": HOUR, "end": HOUR + 3600, "step": 3600, "segment": "wan"}
    upkeep.wait_for(lambda: len(rig.final(**hours)[0]) >= len({f.path for f in flows}), 60, "the replayed hour")
    return rig, first


def calm(rig):
    """The runbook's condition for going on to the next collector."""
    return rig.ready() and not any(c["shards_catching_up"] for c in rig.get("status")["collectors"])


def restart(rig, name):
    rig.stop(name, how=signal.SIGTERM)
    rig.start(name)


def against_truth(rig, start, end, unknown_allowed=False):
    finished(rig, end)
    notes = hubnet.check(rig, start, end)
    return [f"{kind}: {rows[:2]}" for kind, rows in notes.items() if "WRONG" in kind or not unknown_allowed]


def from_0_7(folder):
    rig, first = founded(folder, *hubnet.network(), "RELEASE_0_7")
    follower, backup, old_backup = upkeep.Follower(rig), folder / "backup", folder / "backup-0.7"
    start = -(-first // 10) * 10
    finished(rig, start + 20)
    live = [query for query in QUERIES if query[1].get("step", 0) < 60]
    claims = [
        Claims(rig, "hour", HOUR, HOUR + 3600, SUMS, REPORTS),
        Claims(rig, "minute", T0, T0 + 60),
        Claims(rig, "live", start, start + 20, live),
    ]
    rig.order("backup", "--to", backup, must=True)
    shutil.copytree(backup, old_backup)

    rig.cut_off(*SPOOLING)
    time.sleep(15)
    rig.binary = upkeep.SOJOURN
    for name in rig.members:
        restart(rig, name)
        upkeep.wait_for(lambda: calm(rig), 90, f"{name} to catch up")
        check(f"{name} upgraded", claims)
    if rig.order("raise-level").returncode == 0:
        note("raise-level", ["it did not wait for the probes"])
    restarted = int(time.time())
    for name in rig.probes():
        restart(rig, name)
    rig.cut_off()
    steady = rig.measures(90, "rows from the new probes")
    note("spools", against_truth(rig, start, restarted - 4))
    check("probes upgraded", claims)
    rig.order("raise-level", must=True)
    end = int(time.time()) + 20
    note("restarts", against_truth(rig, restarted - 4, steady + 2, unknown_allowed=True))
    note("raise", against_truth(rig, steady + 2, end))
    check("level raised", claims, backup=old_backup)
    skipped, twice = follower.audit()
    note("stream", [f"{len(skipped)} rows skipped, and {twice} given twice"] if skipped or twice else [])

    across = Claims(rig, "across", start, end // 10 * 10, live)
    rig.order("backup", "--to", backup, must=True)
    restore(rig, backup)
    rig.measures(90, "rows after the restore")
    check("continued backup restored", [*claims, across], backup=backup)

    restore(rig, old_backup)
    again = rig.measures(90, "rows after the restore")
    check("backup of 0.7.0 restored", claims)
    rig.order("raise-level", must=True)
    note("after the restore", against_truth(rig, again + 2, int(time.time()) + 10))
    check("level raised again", claims)
    rig.stop(*rig.running)


def from_0_6(folder):
    rig, first = founded(folder, *upkeep.mesh(["north", "ops", "south"]), "OLD")
    start = -(-first // 10) * 10
    finished(rig, start + 10)
    queries, proved = [query for query in QUERIES if "by" not in query[1]], ["rows.jsonl", "flows.jsonl"]
    claims = [
        Claims(rig, "hour", HOUR, HOUR + 3600, SUMS, []),
        Claims(rig, "minute", T0, T0 + 60, queries, proved),
        Claims(rig, "live", start, start + 10, queries[:3], proved),
    ]
    rig.order("backup", "--to", folder / "backup", must=True)
    rig.binary = upkeep.SOJOURN
    restore(rig, folder / "backup")
    for name in rig.probes():
        restart(rig, name)
    rig.measures(90, "rows after the restore")
    check("backup of 0.6.0 restored", claims, backup=folder / "backup")
    rig.order("raise-level", must=True)
    rig.measures(90, "rows after the raise")
    check("level raised", claims)
    rig.stop(*rig.running)


def test(folder):
    halves = {"0.7": from_0_7, "0.6": from_0_6}
    for name in [name for name in halves if name in sys.argv] or halves:
        halves[name](folder / name)
    return not faults, f"{len(faults)} differences" + "".join(f"; the first: {fault}" for fault in faults[:1])


if __name__ == "__main__":
    upkeep.main(test)
