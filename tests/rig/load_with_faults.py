#!/usr/bin/python3 -B
"""Runs a cluster under load and faults, records what readers are told, and checks the record.

load_with_faults.py OUT [--seed N] [--plan calm|single|zones|chaos|probes|links|orders|no-etcd|SCRIPT] [--seconds N]
[--collectors N] [--zones 3] [--one-in 1|16|auto] [--link-mbps N] [--rate N] [--flows N] [--sites ops,hub,north]
[--memory-gib X] [--tangle 1|2|3|4] [--slow 1] [--doubled PROBES] [--free-clocks north,hub] [--loss-wait-ms N]
[--keep-seconds N] [--probe-disks 1]

A SCRIPT is a list such as "10 power c1 5; 18 cut c2 peers out 20": the start in seconds, a fault from Faults below,
its arguments, and its length. Several names are joined by commas. OUT gets the logs, events.jsonl, the readers'
records and verdict.txt. Exits 1 if check_record.py finds a violation."""

import argparse
import gzip
import json
import multiprocessing
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
import traceback
import urllib.parse
from rig.fault_cluster import Rig, SOJOURN, fetch, isolate, sh
from rig.fault_world import World
from rig import check_record as check


class Recorder:
    def __init__(self, rig, name, stop):
        self.rig, self.stop, self.file = rig, stop, gzip.open(rig.out / f"read-{name}.gz", "wb", 1)
        self.chance, self.name = random.Random(f"{rig.seed}{name}"), name

    def ask(self, collector, route, timeout=12, **parameters):
        began = time.time()
        path = "/metrics" if route == "metrics" else f"/api/v1/{route}?{urllib.parse.urlencode(parameters)}"
        status, body = (
            fetch(self.rig.ip[collector], path, timeout)
            if not parameters.get("wait")
            else fetch(self.rig.ip[collector], path, 4 if "roam" in self.name else timeout)
        )
        if route == "metrics" and status == 200:
            body = json.dumps(
                [
                    entry
                    for entry in body.decode().splitlines()
                    if entry.startswith(
                        (
                            "sojourn_path_delivered",
                            "sojourn_path_lost",
                            "sojourn_path_packets",
                            "sojourn_watch_delivered",
                            "sojourn_cluster_spare",
                        )
                    )
                ]
            ).encode()
        head = {
            "began": began,
            "ended": time.time(),
            "reader": self.name,
            "collector": collector,
            "route": route,
            "ask": parameters,
            "status": status,
        }
        self.file.write(
            json.dumps(head).encode()
            + b"\t"
            + (body.replace(b"\n", b" ") if status else json.dumps(body).encode())
            + b"\n"
        )
        return json.loads(body) if status == 200 else None

    def follow(self, collectors, **parameters):
        """The stream of final rows, from the start."""
        cursor, quiet = {}, 0
        while quiet < 6 and not (self.stop.is_set() and time.time() > self.rig.last_call.value):
            page = self.ask(self.chance.choice(collectors), "stream", start=self.rig.t0, wait=1, **parameters, **cursor)
            cursor = {"cursor": page["next"]} if page else cursor
            full = page and len(page["rows"]) >= parameters.get("limit", 10000) // 2
            quiet += self.stop.is_set() and page is not None and not full
            time.sleep(0 if full else 0.05 if page else 0.25)

    def look(self, collector):
        """Random questions about recent and older seconds."""
        rig, chance = self.rig, self.chance
        time.sleep(max(0, rig.t0 + 1 - time.time()))
        while not self.stop.is_set():
            now, kind = int(time.time()), chance.random()
            a, b = chance.sample(rig.sites, 2)
            segment = chance.choice(["wan", "wan", "leg", "end_to_end", "transit", "ingress", "egress"])
            where = chance.choice(
                [
                    {"src_site": a},
                    {"src_site": a, "dst_site": b},
                    {"segment": segment},
                    {"dst_site": b},
                    {"from": chance.choice(rig.probes)},
                ]
            )
            old = chance.randrange(rig.t0 - 1, max(now, rig.t0))
            start = chance.choice([now - chance.randint(4, 14), old])
            pick = chance.choice(
                [{}, {}, {"watch": "command"}, {"dscp": 46}, {"proto": 6}, {"dst": "239.1.1.1"}, {"port": 5000}]
            )
            by, state = chance.choice([{}, {}, {"by": "dscp"}]), chance.choice([{}, {}, {"state": "final"}])
            if kind < 0.22:
                self.ask(collector, "paths", start=now - 7, end=now + 1, **where, **by)
            elif kind < 0.32:
                self.ask(collector, "paths", start=start, end=start + 6, **where, **state, **by)
            elif kind < 0.42:
                self.ask(collector, "flows", start=start, end=start + 3, src_site=a, dst_site=b, **pick)
            elif kind < 0.54:
                self.ask(
                    collector,
                    "paths",
                    start=start,
                    end=now,
                    step=chance.choice([5, 10, 60, 60, 3600]),
                    src_site=a,
                    **chance.choice([{}, {"dst_site": b}]),
                    **by,
                    **state,
                )
            elif kind < 0.59:
                self.ask(
                    collector,
                    "flows",
                    start=start,
                    end=start + 12,
                    step=chance.choice([10, 60, "all"]),
                    src_site=a,
                    dst_site=b,
                    **pick,
                    **state,
                )
            elif kind < 0.67:
                self.ask(
                    collector,
                    "paths",
                    start=start,
                    end=start + chance.randint(2, 20),
                    step="all",
                    **where,
                    **by,
                    **state,
                )
            elif kind < 0.73:
                self.ask(collector, "matrix", start=start, end=start + 5, segment=segment)
            elif kind < 0.77:
                self.ask(
                    collector,
                    chance.choice(["flows", "paths"]),
                    start=start,
                    end=start + 5,
                    step=chance.choice([1, "all"]),
                    order=chance.choice(["loss", "delay"]),
                    limit=5,
                    segment=segment,
                )
            elif kind < 0.84:
                self.ask(
                    collector,
                    "report",
                    start=start,
                    end=start + chance.randint(2, 30),
                    **chance.choice([{}, {}, {"carrier": "Blue"}, {"carrier": "Red"}, {"segment": "end_to_end"}]),
                )
            elif kind < 0.87:
                self.ask(collector, "incidents", start=rig.t0, end=now)
            elif kind < 0.95:
                self.ask(collector, "status")
            elif kind < 0.98:
                self.ask(collector, "metrics")
            else:
                self.pages(rig.collectors, "paths", start=now - 6, end=now, segment="wan", limit=37)
            time.sleep(0.03 * len(rig.collectors))

    def pages(self, collectors, route, **parameters):
        cursor = {}
        parameters.setdefault("limit", 10000)
        for _ in range(2000):
            page = self.ask(self.chance.choice(collectors), route, **parameters, **cursor)
            if not page or not page["next"]:
                return
            cursor = {"cursor": page["next"]}


def reader(rig, name, stop, method, *arguments, **parameters):
    def run():
        recorder = Recorder(rig, name, stop)
        getattr(recorder, method)(*arguments, **parameters)
        recorder.file.close()

    process = multiprocessing.Process(target=run)
    process.start()
    return process


class Faults:
    """Each takes names, maybe more words, and a length in seconds, and returns once it is undone."""

    def __init__(self, rig, chance):
        self.rig, self.chance = rig, chance

    def restart(self, names, seconds):
        time.sleep(seconds)
        for name in names:
            self.rig.start(name)

    def kill(self, names, seconds):
        for name in names:
            self.rig.kill(name)
        self.restart(names, seconds)

    def term(self, names, seconds):
        for name in names:
            self.rig.kill(name, signal.SIGTERM)
        self.restart(names, seconds)

    def power(self, names, seconds):
        self.rig.power_off(*names)
        self.restart(names, seconds)

    def wipe(self, names, seconds):
        for name in names:
            through = self.rig.acknowledged_through(name) if name in self.rig.probes else None
            self.rig.kill(name)
            self.rig.wipe(name, acknowledged=through)
        self.restart(names, seconds)

    def snapshot(self, names, seconds):
        for name in names:
            self.rig.snapshot(name)
        time.sleep(seconds)

    def old(self, names, seconds):
        for name in names:
            through = self.rig.acknowledged_through(name) if name in self.rig.probes else None
            self.rig.kill(name)
            self.rig.note("wipe", name, acknowledged=through)
            self.rig.put_back(name)
        self.restart(names, seconds)

    def damage(self, names, seconds):
        for name in names:
            self.rig.kill(name)
            self.rig.damage(name, self.chance, self.chance.choice([1, 3, 10]))
        self.restart(names, seconds)

    def during(self, names, seconds, on, off):
        for name in names:
            on(name)
        time.sleep(seconds)
        for name in names:
            off(name)

    def pause(self, names, seconds):
        self.during(names, seconds, self.rig.pause, self.rig.resume)

    def stutter(self, names, seconds):
        """Paused for most of the time, in short pieces."""
        end = time.time() + seconds
        while time.time() < end:
            self.pause(names, self.chance.uniform(0.2, 1.2))
            time.sleep(self.chance.uniform(0.02, 0.3))

    def stall(self, names, seconds):
        self.during(names, seconds, self.rig.stall_disk, lambda name: self.rig.stall_disk(name, False))

    def slow(self, names, seconds):
        """A disk that takes some hundreds of milliseconds for each write."""
        end = time.time() + seconds
        while time.time() < end:
            self.stall(names, self.chance.uniform(0.3, 0.9))
            time.sleep(0.02)

    def full(self, names, seconds):
        self.during(names, seconds, self.rig.fill_disk, lambda name: self.rig.fill_disk(name, False))

    def cut(self, names, others, way, seconds, loss=100):
        rig = self.rig
        groups = {"peers": rig.collectors, "etcd": rig.etcd, "probes": rig.probes, "all": list(rig.ip)}
        those = [x for word in others.split(",") for x in groups.get(word, [word]) if x not in names]
        pairs = rig.between(names, those, way)
        rig.cut(pairs, True, loss)
        time.sleep(seconds)
        rig.cut(pairs, False, loss)

    def starve(self, names, seconds):
        """Overload: they share one core with some busy loops."""
        cores = sorted(os.sched_getaffinity(0))
        hogs = [
            subprocess.Popen(
                ["taskset", "-c", str(cores[-1]), "timeout", str(seconds), "sh", "-c", "while :; do :; done"]
            )
            for _ in range(3)
        ]
        self.during(
            names,
            seconds,
            *(
                lambda name, to=to: sh(f"taskset -apc {to} {self.rig.proc[name].pid}", False)
                for to in (cores[-1], ",".join(map(str, cores)))
            ),
        )
        for hog in hogs:
            hog.wait()

    def retire(self, names, how, seconds):
        """They are killed or cut off, and then retired."""
        away = threading.Thread(
            target=self.kill if how == "kill" else self.cut,
            args=[names, *["peers", "both"] * (how == "cut"), seconds + 4],
        )
        away.start()
        time.sleep(3)
        for name in names:
            self.rig.note(
                "retired", name, said=sh(f"timeout 20 {SOJOURN} retire {name} {self.rig.admin}", False).stderr[-200:]
            )
        away.join()

    def apply(self, names, seconds):
        """A new sla, loss_wait, one_in or key_epoch, or an idle multicast table, site or watch that comes or goes."""
        text, chance = self.rig.config.read_text(), self.chance

        def toggle(table, body):
            return [
                (re.escape(f"[[{table}]]\n{body}"), "")
                if body in text
                else (re.escape(f"[[{table}]]"), f"[[{table}]]\n{body}[[{table}]]")
            ]

        for old, new in {
            "sla": [(r"min_availability_percent = \S+", f"min_availability_percent = 99.{chance.randrange(99)}")],
            "loss_wait": [(r"loss_wait_ms = \d+", f"loss_wait_ms = {chance.randrange(500, 2000)}")],
            "one_in": [(r"one_in = \S+", "one_in = " + chance.choice(["1", "4", '"auto"']))],
            "multicast": toggle("multicast", 'groups = ["239.0.9.0/24"]\nreceivers = ["ops", "north"]\n'),
            "site": toggle("site", 'name = "annex"\nprefixes = ["10.99.0.0/16"]\n'),
            "watch": toggle("watch", 'name = "video"\ndst_port = 5000\n'),
            "key_epoch": [(r"\[sampling\]\n(key_epoch.*\n)?", f"[sampling]\nkey_epoch = {chance.randrange(999)}\n")],
        }[names[0]]:
            self.rig.config.write_text(re.sub(old, new, text, 1))
        self.rig.note("applied", names[0], said=sh(f"timeout 20 {SOJOURN} apply {self.rig.admin}", False).stderr[-200:])
        time.sleep(seconds)

    def recover(self, names, seconds):
        """All of etcd is emptied, and `recover` is run that long after its return."""
        self.wipe(names, 1)
        time.sleep(seconds)
        done = sh(f"timeout 90 {SOJOURN} recover {self.rig.admin}", False)
        self.rig.note("recovered", code=done.returncode, said=(done.stdout + done.stderr)[-400:])

    def lossy(self, names, others, percent, seconds):
        self.cut(names, others, "both", seconds, int(percent))

    def run(self, fault, names, *rest):
        self.rig.note("fault", fault=fault, names=names, rest=rest)
        try:
            getattr(self, fault)(names, *rest)
        except Exception:
            self.rig.note("harness_failed", error=traceback.format_exc())
        self.rig.note("undone", fault=fault, names=names, rest=rest)


def play_script(rig, faults, script):
    threads = []
    for line in filter(str.strip, script.split(";")):
        at, fault, names, *rest = line.split()
        threads.append(
            threading.Timer(
                rig.t0 + float(at) - time.time(), faults.run, [fault, names.split(","), *rest[:-1], float(rest[-1])]
            )
        )
        threads[-1].start()
    for thread in threads:
        thread.join()


def play_random(rig, faults, plan, end, chance):
    """single: one machine at a time. chaos: overlapping. A disk is lost only once all have caught up with the last
    loss."""
    busy = set()

    def length():
        return round(
            chance.choice(
                [chance.uniform(0.05, 1), chance.uniform(1, 5), chance.uniform(1, 5), chance.uniform(5, 14)]
                + [chance.uniform(12, 30)] * (plan in ("single", "zones", "links"))
            ),
            2,
        )

    def do(fault, names, *rest):
        with rig.lock:
            if fault not in ("cut", "lossy") and busy & set(names):
                return
            mine = set() if fault in ("cut", "lossy") else set(names)
            busy.update(mine)
        faults.run(fault, names, *rest)
        with rig.lock:
            busy.difference_update(mine)

    def machine_fault():
        c = chance.choice(rig.collectors)
        e = [f"e{c[1:]}"] if f"e{c[1:]}" in rig.etcd and plan != "no-etcd" and chance.random() < 0.5 else []
        way, peer = chance.choice(["both", "in", "out"]), chance.choice([x for x in rig.collectors if x != c] or [c])
        if plan == "zones" or rig.zones and chance.random() < 0.3:
            zone = [x for x in rig.collectors + rig.etcd if rig.zone(x) == rig.zone(c)]
            return chance.choice(
                [
                    ("kill", zone),
                    ("power", zone),
                    ("pause", zone),
                    ("stall", zone),
                    ("cut", zone, "all", way),
                    ("cut", zone, "peers,etcd", way),
                    ("lossy", zone, "all", 20),
                ]
                + [("wipe", zone[:-1]), ("wipe", zone)] * (plan == "zones")
            )
        return chance.choice(
            [
                ("kill", [c] + e),
                ("power", [c] + e),
                ("power", [c] + e),
                ("term", [c]),
                ("pause", [c] + e),
                ("stutter", [c]),
                ("stall", [c] + e),
                ("slow", [c]),
                ("full", [c]),
                ("cut", [c] + e, "all", way),
                ("cut", [c], "peers", way),
                ("cut", [c], "etcd", way),
                ("cut", [c], "probes", way),
                ("cut", [c], peer, way),
                ("cut", [c], "peers,etcd", way),
                ("lossy", [c], "all", chance.choice([5, 20, 40])),
                (chance.choice(["kill", "pause", "power"]), [chance.choice(rig.etcd)]),
                ("cut", [chance.choice(rig.etcd)], "etcd", way),
            ]
            + [("power", rig.collectors + rig.etcd), (chance.choice(["kill", "pause"]), rig.etcd[:2])]
            * (plan not in ("single", "no-etcd"))
        )

    def lose_disk():
        c, how = chance.choice(rig.collectors), chance.choice(["wipe", "old", "damage"])
        if how == "old" and not any(
            x["what"] == "snapshot" and x["name"] == c and x["at"] < time.time() - 4 for x in rig.events
        ):
            how = "wipe"
        do(how, [c], length())

    def machines():
        while time.time() < end:
            if plan == "single" and chance.random() < 0.25:
                lose_disk()
            else:
                do(*machine_fault(), length())
            if plan in ("single", "zones"):
                rig.wait(rig.settled, 30)
            time.sleep(
                chance.uniform(3, 6)
                if plan in ("single", "zones")
                else chance.uniform(0.2, 7) + 6 * (plan == "no-etcd")
            )

    def disks():
        while time.time() < end - 8 and len(rig.collectors) > 2:
            do("snapshot", [chance.choice(rig.collectors)], 0)
            if rig.wait(lambda: rig.settled() and not time.sleep(1.5) and rig.settled(), min(20, end - time.time())):
                lose_disk()
            time.sleep(chance.uniform(1, 5))

    def probes():
        while time.time() < end:
            p = chance.choice(rig.probes)
            site = [x for x in rig.probes if x.split("-")[0] == p.split("-")[0]]
            way = chance.choice(["both", "in", "out"])
            do(
                *chance.choice(
                    [("cut", [p], "peers", way), ("cut", site, "peers", way)]
                    if plan == "links"
                    else [
                        ("kill", [p]),
                        ("term", [p]),
                        ("wipe", [p]),
                        ("pause", [p]),
                        ("cut", [p], "peers", way),
                        ("cut", site, "peers", way),
                        ("kill", site),
                        ("cut", [p], chance.choice(rig.collectors), way),
                    ]
                    + [("power", [p]), ("power", site), ("full", [p]), ("stall", [p])] * rig.probe_disks
                ),
                length(),
            )
            time.sleep(chance.uniform(1, 9))

    def orders():
        while time.time() < end - 10:
            do(
                *chance.choice(
                    [
                        ("retire", [chance.choice(rig.probes)], chance.choice(["kill", "cut"])),
                        (
                            "apply",
                            [
                                chance.choice(
                                    ["sla", "loss_wait", "multicast", "multicast", "site", "watch", "key_epoch"]
                                    + ["one_in"] * (rig.world.one_in != "1")
                                )
                            ],
                        ),
                    ]
                ),
                length(),
            )
            time.sleep(chance.uniform(1, 5))

    for c in rig.collectors:
        rig.snapshot(c)
    jobs = {
        "calm": [],
        "single": [machines],
        "zones": [machines],
        "orders": [machines, orders, probes],
        "links": [probes, probes],
        "chaos": [machines, machines, disks, probes],
        "probes": [machines, disks, probes, probes, probes],
        "no-etcd": [lambda: do("kill", rig.etcd[:2], end - time.time()), lambda: time.sleep(12) or machines(), probes],
    }[plan]
    threads = [threading.Thread(target=job) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def run(
    out,
    seed=1,
    plan="calm",
    seconds=60,
    drain=45,
    play=None,
    keep_seconds=0,
    rate=1000,
    flows=6,
    one_in="1",
    sites="",
    link_mbps=10000,
    loss_wait_ms=2000,
    free_clocks="",
    tangle=0,
    slow=0,
    doubled="",
    **shape,
):
    """Returns the checker's findings."""
    rig = Rig(
        out,
        World(
            seed,
            rate,
            flows,
            one_in,
            sites and sites.split(","),
            link_mbps,
            loss_wait_ms,
            free_clocks.split(","),
            tangle,
            slow,
            doubled.split(","),
        ),
        seconds,
        extra=f"[retention]\nflow_seconds_days = {keep_seconds / 86400:.8f}\n" if keep_seconds else "",
        **shape,
    )
    try:
        rig.up()
        stop, rig.last_call = multiprocessing.Event(), multiprocessing.Value("d", 0)
        readers = [
            reader(rig, f"stream-{c}", stop, "follow", [c], **where)
            for c, where in zip(
                rig.collectors,
                [
                    {},
                    {"segment": "wan"},
                    {"src_site": rig.sites[-1]},
                    {"src_site": "ops"},
                    {"dst_site": "ops"},
                    {"segment": "leg"},
                ]
                * 2,
            )
        ]
        readers += [reader(rig, f"look-{c}", stop, "look", c) for c in rig.collectors]
        readers += [
            reader(rig, "roam", stop, "follow", rig.collectors),
            reader(
                rig,
                "roam-flows",
                stop,
                "follow",
                rig.collectors,
                kind="flow",
                segment="wan",
                src_site=rig.sites[1],
                limit=200,
            ),
            reader(
                rig,
                "roam-picked",
                stop,
                "follow",
                rig.collectors,
                kind="flow",
                segment="wan",
                src_site=rig.sites[2],
                **random.Random(seed).choice([{"watch": "command"}, {"dscp": 46}, {"port": 5000}]),
            ),
            reader(rig, "roam-probe", stop, "follow", rig.collectors, limit=3, **{"from": rig.probes[1]}),
            reader(rig, "roam-classes", stop, "follow", rig.collectors, by="dscp", dst_site="ops", limit=50),
        ]
        api = rig.relay()

        def command(*words):
            """A follower that is killed now and then, and carries on from its cursor file."""
            while not stop.is_set():
                with open(rig.out / f"{words[0]}.out", "a") as rows, open(
                    rig.out / "logs" / f"{words[0]}.log", "a"
                ) as log:
                    rows.write("\nSTART\n")
                    rows.flush()
                    process = subprocess.Popen(
                        [
                            SOJOURN,
                            *words,
                            *api,
                            "--follow",
                            "--start",
                            str(rig.t0),
                            "--segment",
                            "wan",
                            "--cursor-file",
                            rig.out / f"{words[0]}.place",
                        ],
                        stdout=rows,
                        stderr=log,
                    )
                if stop.wait(random.uniform(20, 60)):
                    time.sleep(4)
                if process.poll() is not None:
                    rig.note("exited", words[0], code=process.returncode)
                process.kill()
                process.wait()

        followers = [
            threading.Thread(target=command, args=words, daemon=True)
            for words in (
                ("paths", "--format", "jsonl"),
                ("export", "--rows", "path", "--to", str(rig.out / "export.ipfix")),
            )
        ]
        for thread in followers:
            thread.start()
        watching = threading.Event()

        def watch():
            """Notes exits, and any time for which this machine itself stalled."""
            while not watching.is_set():
                before = time.time()
                time.sleep(0.2)
                if time.time() - before > 0.7:
                    rig.note("machine_stalled", seconds=time.time() - before)
                rig.exits()

        threading.Thread(target=watch, daemon=True).start()
        chance = random.Random(seed)
        faults = Faults(rig, chance)
        time.sleep(max(0, rig.t0 + 3 - time.time()))
        if play:
            play(rig, faults)
        elif plan in ("calm", "single", "zones", "links", "orders", "chaos", "probes", "no-etcd"):
            play_random(rig, faults, plan, rig.t0 + seconds, chance)
        else:
            play_script(rig, faults, plan)
        time.sleep(max(0, rig.t0 + seconds - time.time()))
        for name in rig.collectors + rig.etcd + rig.probes:
            if name not in rig.proc:
                rig.start(name)
        t1 = int(time.time()) + 6
        rig.note("t1", t1=t1)
        time.sleep(8)

        def finished():
            answers = [rig.get(c, "status", 3) for c in rig.collectors]
            return all(s and (s["oldest_unfinished"] or 0) > t1 for s in answers)

        rig.note("drained", done=rig.wait(finished, drain), settled=rig.wait(rig.settled, 15))
        rig.last_call.value = time.time() + 15
        stop.set()
        last = Recorder(rig, "last", stop)
        for c in rig.collectors:
            last.pages([c], "paths", start=rig.t0 - 10, end=t1)
            last.ask(c, "incidents", start=rig.t0, end=t1)
            last.ask(c, "report", start=rig.t0, end=t1)
            last.pages([c], "paths", start=rig.t0, end=t1, step=60)
            last.pages([c], "flows", start=rig.t0, end=t1, step=60, segment="wan")
            last.ask(c, "status")
            last.ask(c, "metrics")
        last.pages(
            rig.collectors,
            "flows",
            start=rig.t0 - 10,
            end=t1,
            **({} if flows <= 12 else {"segment": "wan", "src_site": rig.sites[2]}),
        )
        last.pages(rig.collectors, "paths", start=rig.t0 - 10, end=t1, by="dscp")
        for what, words in (
            ("rows.jsonl", f"paths --src-site {rig.sites[2]} --state final --format jsonl"),
            ("report.csv", "report"),
        ):
            done = sh(
                f"{SOJOURN} {words} --start {rig.t0} --end {t1} {' '.join(api)} > {rig.out}/{what} && "
                f"{SOJOURN} verify {rig.out}/{what} {' '.join(api[-2:])}",
                False,
            )
            rig.note("verified", what, code=done.returncode, said=(done.stdout + done.stderr)[-400:])
        last.file.close()
        for process in readers + followers:
            process.join(40)
        watching.set()
        usage = {
            name: [int(line.split()[1]) // 1024 for line in open(f"/proc/{p.pid}/status") if line.startswith("VmHWM")]
            for name, p in rig.proc.items()
            if name in rig.collectors
        }
        rig.note(
            "end",
            peak_mib=usage,
            collectors=rig.collectors,
            probes=rig.probes,
            expires=bool(keep_seconds),
            files={
                c: sorted({re.sub(r"\d+", "", f.name) for f in (rig.data(c) / "results").rglob("*")})
                for c in rig.collectors
            },
        )
        with open(rig.out / "truth.txt", "w") as truth:
            subprocess.run([*rig.tap_command(), "truth", str(int(time.time()) + 2)], stdout=truth, check=True)
    finally:
        rig.close()
    return check.check(out)


if __name__ == "__main__":
    isolate()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out")
    for name, default in {
        "seed": 1,
        "plan": "calm",
        "seconds": 60,
        "drain": 45,
        "collectors": 3,
        "zones": 0,
        "sites": "",
        "one-in": "1",
        "link-mbps": 10000,
        "loss-wait-ms": 2000,
        "free-clocks": "",
        "tangle": 0,
        "slow": 0,
        "doubled": "",
        "memory-gib": 1.0,
        "rate": 1000,
        "flows": 6,
        "disk-mib": 3072,
        "probe-disks": 0,
        "keep-seconds": 0,
    }.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    sys.exit(1 if run(**vars(parser.parse_args())) else 0)
