#!/usr/bin/python3 -B
# bug: disks-1, slow
"""P3, P1, P32, P7: a hub's acknowledged records must be kept until the paths through it are final. north reaches
ops through hub, on Red and then Blue. The uplinks of north's and ops' probes are down for 100 s, and the hub's is
not. Meanwhile Blue drops everything for 4 s. --control cuts only north's uplink.
--alone renames the fourth site, so that no other lane shares the path's shard.
--replay has no fault: the same traffic is replayed from files, the hub's 50 s before north's and ops'. With
--control, 2 s before."""
import subprocess
import sys
import time

from rig.fault_case import CONTROL, Case, World, main
from rig.fault_cluster import SOJOURN

FOURTH = "south" if "--alone" in sys.argv else "east37"


def cut_uplinks(case):
    pairs = case.between(
        [p for p in case.probes if p.startswith("north") or p.startswith("ops") and not CONTROL], case.collectors
    )
    case.until(2)
    case.cut(pairs)
    case.until(102)
    case.cut(pairs, False)


def replay(case):
    for name in case.etcd + case.collectors:
        case.start(name)
    assert case.wait(case.settled, 90)
    case.t0 = int(time.time()) - 7200
    (case.out / "plan.txt").write_text(case.world.plan(case.t0, case.seconds))
    for sites in ("hub", FOURTH), ("north", "ops"):
        probes = []
        for name in [p for p in case.probes if p.startswith(sites)]:
            with open(case.dir / f"{name}.pcap", "wb") as file:
                subprocess.run(
                    [
                        *case.tap_command(),
                        "tap",
                        str(case.probes.index(name)),
                        str((case.t0 - 5) * 10**9),
                        str(case.t0 + 110),
                    ],
                    stdout=file,
                    check=True,
                )
            probes.append(
                subprocess.Popen(
                    [
                        SOJOURN,
                        "probe",
                        "--name",
                        name,
                        "--data-dir",
                        case.data(name),
                        *case.admin.split(),
                        "--read",
                        file.name,
                    ],
                    stderr=subprocess.DEVNULL,
                )
            )
        assert not any(probe.wait(60) for probe in probes)
        time.sleep(2 if CONTROL or "ops" in sites else 50)


def play(case):
    if Case.up is not replay:
        cut_uplinks(case)
    start, end, words, right = case.t0 + 2, case.t0 + 102, [], True
    if not case.wait(lambda: (case.get("c1", "status")["oldest_unfinished"] or end + 1) > end, 60):
        status = case.get("c1", "status")
        words.append(
            f"60 s later all probes are {sorted({p['state'] for p in status['probes']})}, with holdups "
            f"{status['holdups']}"
        )
    for segment, entrance in ("wan", "north-red"), ("leg", "north-red"), ("transit", "hub-red"), ("leg", "hub-blue"):
        rows = case.rows(
            "paths",
            src_site="north",
            dst_site="ops",
            segment=segment,
            state="final",
            start=start,
            end=end,
            **{"from": entrance},
        )
        sent, lost, unknown = (sum(row[field] for row in rows) for field in ("sent", "lost", "unknown"))
        truth = case.truth(("north", "ops", segment, entrance), start, end)
        medians = [row["delay_us"]["p50"] / 1000 for row in rows if row["delay_us"]] or [0]
        doubts = [(row["time"] - case.t0, row["unknown_because"]) for row in rows if row["unknown"]]
        right &= (sent, lost) == truth and max(medians) - min(medians) < 1
        words.append(
            f"{segment} from {entrance}: {len(rows)} final rows, sent {sent} of {truth[0]}, lost {lost} of "
            f"{truth[1]}, unknown {unknown} {doubts[:3]}, median {min(medians):.1f} to {max(medians):.1f} ms"
        )
    named = case.get("c1", "paths", start=start, end=end, state="final")["unavailable"]
    return right, "; ".join(words) + f"; unavailable {named}"


world = World(sites=["ops", "hub", "north", FOURTH], rate=200)
world.senders, world.groups, world.rates = (
    ["north", "hub"],
    [],
    {("hub", FOURTH): 3000},
)  # The hub has traffic of its own, which turns final.
world.spells = [("hub-blue", "ops-blue", 42, 4, 10000, 0)]
if "--replay" in sys.argv:
    Case.up = replay
main(play, world, seconds=200)
