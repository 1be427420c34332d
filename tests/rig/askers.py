"""Clients that ask a cluster random questions while it fails, and note the answers. audit_answers.py judges them.

Unlike the readers of load_with_faults.py, these follow each answer through small pages and changing collectors, combine
filters, and run the commands, whose exit status is a promise too."""

import gzip
import json
import multiprocessing
import random
import socket
import struct
import subprocess
import threading
import time
import urllib.parse

from rig.check_record import ipfix
from rig.fault_cluster import SOJOURN, fetch

SEGMENTS = ["wan", "wan", "leg", "end_to_end", "transit", "ingress", "egress"]
FLOW_FILTERS = [
    {"watch": "command"},
    {"dscp": 46},
    {"dscp": 0, "proto": 17},
    {"proto": 6},
    {"dst": "239.0.0.0/8"},
    {"host": "239.1.1.1"},
    {"port": 5000},
    {"src_port": 10001},
    {"host": "198.51.100.1"},
    {"src": "198.51.100.1"},
    {"host": "203.0.113.1"},
    {"host": "10.3.0.0/16"},
    {"src": "10.1.0.1", "dst": "10.0.0.0/8"},
    {"src": "10.5.0.0/16"},
    {"dst": "2001:db8::/32"},
    {"host": "10.2.0.20", "watch": "command"},
    {"host": "10.4.0.21", "port": 5001},
]


def words_of(ask):
    return [x for name, value in ask.items() for x in ("--" + name.replace("_", "-"), str(value))]


def exported(data):
    """[source, destination, segment, from, flow or None, time, seconds, sent, delivered, lost, unknown] of each."""
    rows = []
    for r in ipfix(data):
        number = {element: int.from_bytes(value, "big") for element, value in r.items()}
        ends = [
            socket.inet_ntop(socket.AF_INET if len(r[0, e]) == 4 else socket.AF_INET6, r[0, e])
            for e in (8, 12, 27, 28)
            if (0, e) in r
        ]
        start = number[0, 152] // 1000
        rows.append(
            [r[1, i].decode() for i in (1, 2, 3, 4)]
            + [ends + [number[0, e] for e in (4, 7, 11, 195)] if ends else None, start, number[0, 153] // 1000 - start]
            + [number[1, i] for i in (16, 5, 6, 7)]
        )
    return rows


class Asker:
    def __init__(self, rig, name, stop):
        self.rig, self.name, self.stop, self.chance = rig, name, stop, random.Random(f"{rig.seed} {name}")
        self.file = gzip.open(rig.out / f"asked-{name}.gz", "wt", 1)

    def keep(self, what, began, ask, **more):
        self.file.write(json.dumps({"what": what, "began": began, "ended": time.time(), "ask": ask, **more}) + "\n")

    def get(self, route, ask, tries=4):
        for _ in range(tries):
            name = self.chance.choice(self.rig.collectors)
            status, body = fetch(self.rig.ip[name], f"/api/v1/{route}?{urllib.parse.urlencode(ask)}", 4)
            if status == 200:
                return {**json.loads(body), "collector": name}
            if status not in (None, 503):
                self.keep("refusal", time.time(), ask, route=route, status=status, said=body.decode())
                return None

    def where(self, flows=False):
        chance, (a, b) = self.chance, self.chance.sample(self.rig.sites, 2)
        segment, probe = chance.choice(SEGMENTS), chance.choice(self.rig.probes)
        if flows and chance.random() < 0.7:
            return {**chance.choice(FLOW_FILTERS), **chance.choice([{"segment": segment}, {"src_site": a}])}
        return chance.choice(
            [{"src_site": a, "dst_site": b}, {"src_site": a, "segment": segment}, {"dst_site": b, "segment": segment}]
            + [{"from": probe, "dst_site": b}, {"from": probe, "segment": segment}]
            + [{"segment": segment}] * (not flows)
        )

    def period(self, most=8):
        """Some recent seconds or older ones. The ends lie on a grid, so that the same question comes again."""
        now = int(time.time())
        end = self.chance.choice([now - self.chance.randint(0, 10), self.chance.randint(self.rig.t0, now)])
        end -= end % self.chance.choice([1, 10])
        return {"start": end - self.chance.choice([2, 5, most]), "end": end}

    def rows(self):
        chance, began, flows = self.chance, time.time(), self.chance.random() < 0.5
        step = chance.choice([1, 1, 1, 2, 7, 10, 60, "all", "all"])
        ask = {**self.period(8 if step == 1 else 30), **self.where(flows), "step": step}
        ask.update(chance.choice([{}, {}, {"state": "final"}]), limit=chance.choice([3, 11, 40, 500]))
        ask.update({"by": "dscp"} if not flows and chance.random() < 0.25 else {})
        ask.update({"order": chance.choice(["loss", "delay", "variation"])} if chance.random() < 0.2 else {})
        route, pages, cursor = "flows" if flows else "paths", [], {}
        while len(pages) < 60 and (page := self.get(route, {**ask, **cursor})):
            pages.append(page)
            if not page["next"]:
                return self.keep("rows", began, ask, route=route, pages=pages)
            cursor = {"cursor": page["next"]}
            time.sleep(chance.choice([0, 0, 0, 0.1]))

    def report(self):
        chance, began, now = self.chance, time.time(), int(time.time())
        end = chance.choice([now, chance.randint(self.rig.t0, now)]) // 10 * 10
        ask = {"start": end - chance.choice([10, 10, 20]), "end": end}
        ask.update(chance.choice([{}, {}, {}, {"segment": "end_to_end"}, {"segment": "leg"}, {"segment": "ingress"}]))
        ask.update(chance.choice([{}, {"carrier": "Blue"}, {"carrier": "Red"}]))
        ask.update(chance.choice([{}, {}, {chance.choice(["src_site", "dst_site"]): chance.choice(self.rig.sites)}]))
        if chance.random() < 0.3:
            ask.update(zip(("src_site", "dst_site"), chance.sample(self.rig.sites, 2)))
        if answer := self.get("report", ask):
            self.keep("report", began, ask, answer=answer)

    def matrix(self):
        began, ask = time.time(), {**self.period(), "segment": self.chance.choice(SEGMENTS)}
        if answer := self.get("matrix", ask):
            self.keep("matrix", began, ask, answer=answer)

    def incidents(self):
        chance, began = self.chance, time.time()
        ask = {"start": self.rig.t0, "end": max(int(began) - chance.choice([0, 8]), self.rig.t0 + 1)}
        ask.update(
            chance.choice(
                [{}, {}, {"carrier": chance.choice(["Blue", "Red"])}, {"segment": chance.choice(SEGMENTS)}]
                + [{chance.choice(["site", "src_site", "dst_site"]): chance.choice(self.rig.sites)}]
            )
        )
        if answer := self.get("incidents", ask):
            self.keep("incidents", began, ask, answer=answer)

    def run(self, *words, feed=None):
        order = self.chance.sample(range(len(self.rig.collectors)), len(self.rig.collectors))
        api = [x for i in order for x in ("--api", f"http://127.0.0.1:{9001 + i}")]
        try:
            done = subprocess.run([SOJOURN, *words, *api], input=feed, capture_output=True, timeout=12)
            return done.returncode, done.stdout, done.stderr.decode()[-600:]
        except subprocess.TimeoutExpired:
            return None, b"", ""

    def verify(self, text, ask, is_true=True):
        began = time.time()
        code, out, said = self.run("verify", "-", feed=text)
        self.keep(
            "verify", began, ask, code=code, said=out.decode()[:200] + out.decode()[-400:] + said, is_true=is_true
        )

    def command(self):
        chance, began, flows = self.chance, time.time(), self.chance.random() < 0.5
        ask = {**self.period(10), **self.where(flows), "step": chance.choice([1, 1, 5, 10, "all"])}
        route, what = "flows" if flows else "paths", chance.choice(["listing", "export", "export", "proof"])
        if what == "export":
            ask.setdefault("segment", chance.choice(SEGMENTS))
            code, out, said = self.run("export", "--to", "-", "--rows", route[:-1], *words_of(ask))
            return self.keep("export", began, ask, route=route, code=code, said=said, rows=exported(out))
        if what == "proof":
            ask = {"start": ask["end"] - 10, "end": ask["end"], "format": chance.choice(["csv", "json"])}
            ask.update(chance.choice([{}, {"carrier": "Blue"}, {"carrier": "Red", "src_site": "ops"}]))
            ask.update(chance.choice([{}, {}, {"segment": chance.choice(SEGMENTS)}]))
            code, out, said = self.run("report", *words_of(ask))
            if code == 0 and b"final" in out and b"provisional" not in out:
                self.verify(out, ask)
            return
        ask.update({"by": "dscp"} if not flows and chance.random() < 0.3 else {})
        code, out, said = self.run(route, "--format", "jsonl", *words_of(ask))
        rows = [json.loads(line) for line in out.splitlines()]
        if code == 0:
            self.keep("rows", began, ask, route=route, pages=[{"rows": rows, "omissions": [], "collector": "command"}])
        if final := [line for line, row in zip(out.splitlines(), rows) if row["state"] == "final"]:
            self.verify(b"\n".join(final), ask)
            if chance.random() < 0.3:
                row = json.loads(final[-1])
                row["lost"], row["sent"] = row["lost"] + 1, row["sent"] + 1
                self.verify(json.dumps(row).encode(), ask, False)

    def questions(self):
        while not self.stop.is_set():
            self.chance.choice([self.rows] * 8 + [self.report] * 4 + [self.incidents, self.matrix])()
            time.sleep(0.05)

    def commands(self):
        while not self.stop.is_set():
            self.command()
            time.sleep(0.2)

    def streams(self):
        """Followers with random filters, which take turns, and so are now in step and now behind."""
        followers = []
        for _ in range(6):
            flows = self.chance.random() < 0.6
            ask = {"start": self.rig.t0, "kind": "flow" if flows else "path", **self.where(flows)}
            followers.append(({**ask, "limit": self.chance.choice([5, 100, 10000])}, {}, []))

        def turn(ask, cursor, pages):
            if page := self.get("stream", {**ask, **cursor, "wait": 0}, 1):
                cursor["cursor"] = page["next"]
                pages.append({"rows": page["rows"], "omissions": page["omissions"]})
            return not page or bool(page["rows"])

        while not self.stop.is_set():
            turn(*self.chance.choice(followers))
            time.sleep(0.05)
        for follower in followers:
            began, idle = time.time(), 0
            while idle < 12 and time.time() < began + 10:
                idle = 0 if turn(*follower) else idle + 1
            self.keep("stream", began, follower[0], pages=follower[2], is_drained=idle == 12)

    def receiver(self):
        """A flow collector over TCP that dies now and then with a little unread."""
        server, rows, began = socket.create_server(("127.0.0.1", 4739)), [], time.time()
        ask = {"start": self.rig.t0, "segment": "wan", "src_site": self.rig.sites[0]}
        api = [x for i in range(len(self.rig.collectors)) for x in ("--api", f"http://127.0.0.1:{9001 + i}")]
        words = ["export", "--to", "tcp://127.0.0.1:4739", "--follow", "--retry-interval", "1", *words_of(ask), *api]
        process = subprocess.Popen([SOJOURN, *words], stderr=open(self.rig.out / "logs" / "tcp-export.log", "w"))
        server.settimeout(1)
        over = threading.Event()
        threading.Thread(target=lambda: self.stop.wait() and time.sleep(5) or over.set(), daemon=True).start()
        while not over.is_set():
            try:
                link, data, death = server.accept()[0], b"", time.time() + self.chance.uniform(3, 25)
            except TimeoutError:
                continue
            link.settimeout(0.2)
            while not over.is_set() and (time.time() < death or self.stop.is_set()):
                try:
                    data += link.recv(1 << 20)
                except TimeoutError:
                    pass
            time.sleep(1)
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.close()
            whole = 0
            while whole + 4 <= len(data) and (end := whole + struct.unpack_from(">H", data, whole + 2)[0]) <= len(data):
                whole = end
            rows += exported(data[:whole])
        self.keep("receiver", began, ask, rows=rows, code=process.poll())
        process.kill()


def start(rig, stop):
    """Returns the processes. They end once `stop` is set."""

    def run(name, job):
        asker = Asker(rig, name, stop)
        getattr(asker, job)()
        asker.file.close()

    jobs = ["questions", "questions", "questions", "commands", "commands", "streams", "receiver"]
    processes = [multiprocessing.Process(target=run, args=(f"{job}{i}", job)) for i, job in enumerate(jobs)]
    for process in processes:
        process.start()
    return processes
