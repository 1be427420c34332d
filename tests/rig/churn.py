#!/usr/bin/python3 -B
"""Live traffic while a collector, or a whole zone, misbehaves. Probes lose only their uplinks, so every row must
end up final and equal to the truth, no final row may change or vanish unnamed, and the stream must give each row
once. Options: --seconds, --collectors, --zones abcabc, --seed, --faults, --all, --rate, --flows, --sites, --memory,
--uplinks, --hasty, --readers,
--etcd (a fault also hits the zone's etcd member)."""
import fcntl
import json
import os
import random
import resource
import struct
import subprocess
import threading
import time
from rig import disk_cluster as rigs
import sys

from rig.disk_case import brief, compare, key_of, main, option, rows, say, truth
from rig.disk_cluster import sh

SECONDS, SEED, EVERY = option("--seconds", 300), option("--seed", 1), "--all" in sys.argv
FAULTS = option(
    "--faults",
    "descriptors,file_size,full,full_restart,dead_disk,sync,sync_power,write,rename,read,"
    "blackout,power,emptied_running,wipe,put_back,damage,damage_running,cut,stall,pause",
).split(",")


def strace(rig, name, calls, error, when):
    return subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-p",
            str(rig.proc[name].pid),
            "-e",
            f"trace={calls}",
            "-e",
            f"inject={calls}:error={error}:when={when}",
        ],
        stderr=subprocess.DEVNULL,
    )


def inflict(rig, fault, names, chance):
    def pause():
        return time.sleep(chance.uniform(1, 8))

    def each(act, *more):
        return [act(name, *more) for name in names]

    if fault in ("descriptors", "file_size"):
        kind = resource.RLIMIT_NOFILE if fault == "descriptors" else resource.RLIMIT_FSIZE
        old = {name: resource.prlimit(rig.proc[name].pid, kind) for name in names}
        for name in names:
            low = (
                len(os.listdir(f"/proc/{rig.proc[name].pid}/fd")) - chance.choice([-2, 0, 1, 2, 3, 30])
                if fault == "descriptors"
                else chance.choice([0, 300, 5000, 40000])
            )
            resource.prlimit(rig.proc[name].pid, kind, (max(low, 0), old[name][1]))
        pause()
        for name in names:
            resource.prlimit(rig.proc[name].pid, kind, old[name])
    elif fault in ("full", "full_restart"):
        for name in names:
            rig.fill_disk(name, leave=chance.choice([0, 0, 20000, 300000]))
        pause()
        for name in names if fault == "full_restart" else []:
            rig.power_off(name) if chance.random() < 0.5 else rig.kill(name)
            rig.start(name)
        pause()
        each(rig.fill_disk, False)
    elif fault == "dead_disk":
        for name in names:
            disk = os.open(rig.dir / name, os.O_RDONLY)
            fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))
            os.close(disk)
        pause()
        for name in names:
            rig.kill(name)
            rig.wait(lambda: sh(f"umount {rig.dir}/{name}", False).returncode == 0, 10)
            rig.mount(name)
            rig.start(name)
    elif fault in ("sync", "sync_power", "write", "rename", "read"):
        calls = {"write": "pwrite64,pwritev,ftruncate", "rename": "rename,unlink", "read": "pread64"}.get(
            fault, chance.choice(["fdatasync", "fsync", "fsync,fdatasync"])
        )
        tracers = [strace(rig, name, calls, "EIO", chance.choice(["1+", "1+2", "2+3", "3+7"])) for name in names]
        pause()
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
        if fault == "sync_power":
            time.sleep(chance.choice([0, 0.3, 2, 5]))
            inflict(rig, "power", names, chance)
    elif fault in ("power", "blackout"):
        names = rig.collectors + rig.etcd if fault == "blackout" else names
        for _ in range(chance.choice([1, 2, 3])):
            if chance.random() < 0.3:
                each(rig.kill)
                each(rig.start)
                time.sleep(chance.uniform(0.02, 0.5))
            rig.power_off(*names)
            each(rig.start)
            time.sleep(chance.uniform(0.05, 3))
    elif fault in ("emptied_running", "damage_running"):
        for name in names:
            sh(f"rm -rf {rig.data(name)}/*", False) if fault == "emptied_running" else rig.damage(name, chance, 12)
        pause()
        if fault == "emptied_running":
            each(rig.kill)
            each(rig.start)
    elif fault in ("wipe", "put_back", "damage"):
        each(rig.kill)
        each(rig.damage, chance, 12) if fault == "damage" else each(getattr(rig, fault))
        each(rig.start)
        pause()
        rig.snapshot(chance.choice(rig.collectors))
    elif fault == "cut":
        pairs = rig.between(
            names,
            [x for x in rig.ip if x not in names and chance.random() < 0.85],
            chance.choice(["both", "both", "in", "out"]),
        )
        rig.cut(pairs)
        pause()
        rig.cut(pairs, False)
    elif fault == "stall":
        each(rig.stall_disk)
        pause()
        each(rig.stall_disk, False)
    elif fault == "pause":
        each(rig.pause)
        pause()
        each(rig.resume)
    elif fault == "long_away":
        rig.power_off(names[0])
        time.sleep(chance.uniform(60, 66))
        if chance.random() < 0.5:
            rig.put_back(names[0])
        rig.start(names[0])
    elif fault in ("slow", "slow_reads", "bad_reads"):
        how = {
            "slow": f"fdatasync,fsync:delay_enter={chance.choice([200, 450, 900, 2500])}ms",
            "slow_reads": f"pread64:delay_enter={chance.choice([10, 40, 200])}ms",
            "bad_reads": "pread64:error=EIO:when=" + chance.choice(["1+", "1+5"]),
        }[fault]
        say(how)
        tracers = [
            subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    "/dev/null",
                    "-p",
                    str(rig.proc[name].pid),
                    "-e",
                    "trace=" + how.split(":")[0],
                    "-e",
                    "inject=" + how,
                ],
                stderr=subprocess.DEVNULL,
            )
            for name in names
        ]
        time.sleep(30)
        for tracer in tracers:
            tracer.terminate()
            tracer.wait()
    elif fault == "none":
        pause()


def case(rig):
    rig.up()
    until, first, problems, chance, streamed, done = time.time() + SECONDS, {}, {}, random.Random(SEED), {}, []
    for name in rig.collectors:
        rig.snapshot(name)

    worst = [0, 0]

    def problem(kind, *words):
        problems[kind] = problems.get(kind, 0) + 1
        if problems[kind] < 6:
            say(int(time.time()) - rig.t0, "PROBLEM", kind, *words)

    def read(name):
        while time.time() < until:
            start = int(time.time()) - random.choice([20, 40, 40, 200])
            known = [key for key in list(first) if key[0] >= start]
            found, named = rows(rig, name, start=start, end=start + 300, state="final", limit=10000)
            seen = {key_of(row): row for row in found or []}
            if len(seen) < len(found or []):
                problem("twice", name)
            for key, row in seen.items():
                if first.setdefault(key, row) != row:
                    problem("changed", name, first[key], row)
            gone = [key for key in known if key not in seen]
            if found is not None and gone:
                problem("vanished", name, len(gone), gone[:3]) if not named else problems.update(
                    named=problems.get("named", 0) + 1
                )
            time.sleep(1)

    def follow():
        cursor = {}
        while not done:
            name = random.choice(rig.collectors)
            page = rig.get(name, "stream", 3, start=rig.t0, wait=1, **cursor)
            if page:
                cursor = {"cursor": page["next"]}
                for row in page["rows"]:
                    if key_of(row) in streamed:
                        problem("streamed twice", name, key_of(row))
                    streamed[key_of(row)] = row
                    if first.setdefault(key_of(row), row) != row:
                        problem("changed in stream", name, first[key_of(row)], row)
                for one in page.get("omissions", []):
                    if one["kind"] in ("lost", "expired", "foreign_cursor"):
                        problem("stream says " + one["kind"], name, one)
            time.sleep(0.2)

    def lateness():
        while time.time() < until:
            statuses = [
                status
                for name in rig.collectors
                if (status := rig.get(name, "status", 1)) and status["oldest_unfinished"]
            ]
            worst[0] = max(
                worst[0], min([time.time() - status["oldest_unfinished"] - 1 for status in statuses], default=0)
            )
            worst[1] = max([worst[1]] + [status["overload"]["halvings"] for status in statuses])
            time.sleep(0.5)

    def uplinks():
        mine = random.Random(SEED + 99)
        while time.time() < until - 20:
            pairs = rig.between([mine.choice(rig.probes)], rig.collectors)
            rig.cut(pairs)
            time.sleep(max(0, min(until - time.time(), mine.choice([5, 15, 50, 70]))))
            rig.cut(pairs, False)
            time.sleep(mine.uniform(0, 6))

    def greed():
        while time.time() < until:
            rigs.fetch(
                rig.ip[random.choice(rig.collectors)],
                "/api/v1/"
                + random.choice(
                    [
                        "flows?last=20&limit=50000",
                        "flows?last=120&step=all&order=loss",
                        "report?last=600",
                        "incidents?last=600",
                        "evidence?last=30",
                        "flows?last=200&step=60",
                        "matrix",
                    ]
                ),
                30,
            )
            time.sleep(0.2)

    threads = [threading.Thread(target=read, args=(name,), daemon=True) for name in rig.collectors] + [
        threading.Thread(target=job, daemon=True) for job in (follow, lateness)
    ]
    threads += [threading.Thread(target=uplinks, daemon=True) for _ in range("--uplinks" in sys.argv)] + [
        threading.Thread(target=greed, daemon=True) for _ in range(option("--readers", 0))
    ]
    for thread in threads:
        thread.start()
    count = 0
    while time.time() < until:
        time.sleep(chance.uniform(0.5, 3))
        fault, name = chance.choice(FAULTS), chance.choice(rig.collectors)
        names = (
            rig.collectors
            if EVERY
            else [x for x in rig.collectors if rig.zones[x] == rig.zones[name]]
            if rig.zones and chance.random() < 0.75
            else [name]
        )
        if "--etcd" in sys.argv and fault in (
            "full",
            "dead_disk",
            "power",
            "wipe",
            "cut",
            "stall",
            "pause",
            "full_restart",
        ):
            names = names + [rig.etcd[(int(name[1:]) - 1) % 3]]
        say(int(time.time()) - rig.t0, fault, names)
        try:
            inflict(rig, fault, names, chance)
        except (KeyError, OSError, IndexError, ValueError) as error:
            say("skipped", repr(error))
        count += 1
        if worst[0] > 8 and "--uplinks" not in sys.argv or worst[1]:
            say(f"LATE by {worst[0]:.1f} s, with {worst[1]} halvings, in", fault)
        worst[:] = 0, 0
        rig.exits()
        for name in set(rig.collectors + rig.etcd) - set(rig.proc):
            say("EXITED", name, sh(f"tail -n2 {rig.out}/logs/{name}.log").stdout)
            rig.start(name)
        if "--hasty" in sys.argv and fault not in ("wipe", "put_back", "damage", "damage_running", "emptied_running"):
            continue
        if not rig.wait(
            lambda: rig.settled()
            and (
                "--etcd" not in sys.argv
                or time.sleep(3)
                or all(
                    (rig.get(name, "status") or {}).get("margin", {}).get("etcd_members") == 1
                    for name in rig.collectors
                )
            ),
            40,
        ):
            rig.exits()
            say("NOT SETTLED", [(rig.get(name, "status") or {}).get("problems") for name in rig.collectors])
            for name in set(rig.collectors + rig.etcd) - set(rig.proc):
                say("EXITED", name, sh(f"tail -n2 {rig.out}/logs/{name}.log").stdout)
                rig.start(name)
    end = int(time.time())
    rig.wait(lambda: ((rig.get("c1", "status") or {}).get("oldest_unfinished") or 0) > end, 60)
    time.sleep(2)
    results = {name: compare(rig, name, rig.t0 + 5, end) for name in rig.collectors}
    done.append(1)
    (rig.out / "status.json").write_text(json.dumps(rig.get("c1", "status")))
    if skipped := [key for key in truth(rig, rig.t0 + 5, end) if key not in streamed]:
        problem("stream skipped", len(skipped), skipped[:3])
    named = problems.pop("named", 0)
    exits = [event for event in rig.events if event["what"] == "exited"]
    held = (
        not problems and not exits and all(list(kinds) == ["right"] and not named for kinds, named in results.values())
    )
    return held, f"{count} faults; {problems}; {named} answers named a lack; exits {exits}; " + "; ".join(
        f"{name}: {brief(kinds)} {named}" for name, (kinds, named) in results.items()
    )


main(
    case,
    seed=SEED,
    sites=option("--sites", "hhehh"),
    rate=option("--rate", 300),
    flows=option("--flows", 6),
    collectors=option("--collectors", 3),
    disk_mib=option("--disk", 300),
    zones=option("--zones", ""),
    memory_gib=option("--memory", 1.0),
)
