"""A real cluster in namespaces of its own, with live traffic of known fate, a follower and a checker."""

import collections
import contextlib
import functools
import hashlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
OLD = os.environ.get("OLD")
CONTROL = "--control" in sys.argv
PCAP_HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f} {int(time.time()) % 10000}]", *words, flush=True)


def wait_for(condition, seconds=60, what=None):
    """The first true value, or else None, which is a fault of the harness if `what` is given."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if value := condition():
                return value
        time.sleep(0.3)
    if what:
        raise RuntimeError(f"waited {seconds} s for {what}")
    return None


def ranges(numbers):
    runs = []
    for number in sorted(set(numbers)):
        if runs and runs[-1][1] == number - 1:
            runs[-1][1] = number
        else:
            runs.append([number, number])
    return ",".join(f"{a % 10000}-{b % 10000}" for a, b in runs) or "none"


def toml(file):
    def value(v):
        if isinstance(v, dict):
            return "{ " + ", ".join(f"{k} = {value(x)}" for k, x in v.items()) + " }"
        return v[1:] if isinstance(v, str) and v.startswith("@") else json.dumps(v)

    text = ""
    for name, tables in file.items():
        for table in tables if isinstance(tables, list) else [tables]:
            text += f"[[{name}]]\n" if isinstance(tables, list) else f"[{name}]\n"
            text += "".join(f"{k} = {value(v)}\n" for k, v in table.items() if v is not None)
    return text


def site(name, number, **more):
    return {"name": name, "prefixes": [f"10.{number}.0.0/16"], "link_mbps": 2000, **more}


def probe(name, carrier=None, position="handoff", **more):
    return {
        "name": name,
        "site": name.split("-")[0],
        "position": position,
        "carrier": carrier,
        "clock": {"source": "declared", "max_error_us": 10},
        **more,
    }


def named(file, kind, name):
    return next(table for table in file[kind] if table["name"] == name)


Hop = collections.namedtuple("Hop", "probe us src dst", defaults=[None, None])


class Flow:
    """`reach(second, n)` says how many of the hops see that packet; None is all."""

    def __init__(self, src_site, dst_site, src, dst, port, hops, rate=20, reach=lambda second, n: None, late=None):
        self.path, self.src, self.dst, self.port = (src_site, dst_site), src, dst, port
        self.hops, self.rate, self.reach, self.late = [Hop(*hop) for hop in hops], rate, reach, late

    def packets(self, second):
        for n in range(self.rate):
            noise = hashlib.md5(f"{self.src}{self.dst}{self.port} {second} {n}".encode()).digest()
            at = second * 10**6 + (n * 10**6 + 1000 + noise[0] * 3800) // self.rate
            extra = self.late(second) if self.late else 0
            stamps = [at + hop.us + (noise[1 + i] % 64 + extra if i else 0) for i, hop in enumerate(self.hops)]
            yield noise, stamps[: self.reach(second, n)]

    def frame(self, noise, index):
        hop = self.hops[index]
        header = struct.pack("!BBH2sHBBH", 0x45, 0, 28 + 32, noise[14:], 0, 64 - index, 17, 0)
        addresses = socket.inet_aton(hop.src or self.src) + socket.inet_aton(hop.dst or self.dst)
        return header + addresses + struct.pack("!HHHH", 40000, self.port, 8 + 32, 0) + noise * 2


def mesh(names):
    """One hand-off a site. Each direction carries 20 packets a second, and loses one."""
    file = {
        "sampling": {"one_in": 1},
        "site": [site(s, n + 1) for n, s in enumerate(names)],
        "probe": [probe(f"{s}-h", "Blue") for s in names],
    }
    flows = [
        Flow(
            a,
            b,
            f"10.{i + 1}.0.1",
            f"10.{j + 1}.0.1",
            7000,
            [(f"{a}-h", 0), (f"{b}-h", 12000)],
            reach=lambda second, n: 1 if n == 7 else None,
        )
        for (i, a), (j, b) in itertools.permutations(enumerate(names), 2)
    ]
    return file, flows


def key(row):
    return row["time"], row["src_site"], row["dst_site"], row["segment"], row["from"], json.dumps(row["flow"])


def whole(row):
    return (row["sent"], row["delivered"], row["lost"]) == (20, 19, 1)


class Rig:
    def __init__(self, folder, file, flows, collectors=3, etcd=1, binary=SOJOURN, spare_probes=(), bundles=False):
        self.dir, self.binary, self.file, self.flows = Path(folder), binary, file, flows
        self.members = [f"c{n}" for n in range(1, collectors + 1)]
        self.etcd = [f"e{n}" for n in range(1, etcd + 1)]
        self.config, self.secrets = self.dir / "network.toml", self.dir / "secrets"
        self.ports, self.apis, self.running, self.taps, self.groups, self.own_secrets = {}, {}, {}, {}, {}, {}
        self.config.write_text(toml({**file, "probe": file["probe"] + list(spare_probes)}))
        servers = self.options("--collector", self.members if bundles else [f"c{n}" for n in range(1, 13)])
        servers += self.options("--etcd", self.etcd if bundles else [f"e{n}" for n in range(1, 7)])
        self.run("certs", "--config", self.config, "--secrets", self.secrets, *servers, must=True, quiet=True)
        self.config.write_text(toml(file))

    def member(self, name):
        return f"{name}=127.0.0.1:{self.ports.get(name, {'c': 7400, 'e': 2300}[name[0]] + 10 * int(name[1:]))}"

    def data(self, name):
        return self.dir / "data" / name

    def options(self, option, names):
        return [word for name in names for word in (option, self.member(name))]

    def run(self, *arguments, must=False, quiet=False, timeout=120, binary=None):
        try:
            done = subprocess.run(
                [binary or self.binary, *map(str, arguments)],
                text=True,
                timeout=timeout,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
        except subprocess.TimeoutExpired as late:
            done = subprocess.CompletedProcess([], 124, (late.stdout or b"").decode() + "(timed out)")
        if not quiet:
            lines = [line for line, _ in itertools.groupby(done.stdout.replace(str(self.dir), "").splitlines())]
            say(f"{arguments[0]} -> {done.returncode}:", " | ".join(lines[-6:])[:900])
        if must and done.returncode:
            raise RuntimeError(f"{arguments[0]} failed: {done.stdout}")
        return done

    def order(self, *arguments, **options):
        return self.run(*arguments, "--secrets", self.secrets, *self.options("--collector", self.members), **options)

    def apply(self, **options):
        self.config.write_text(toml(self.file))
        return self.order("apply", "--config", self.config, **options)

    def spawn(self, label, command, **options):
        log = open(self.dir / f"{label}.log", "a")
        self.running[label] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, **options)
        return self.running[label]

    def start(self, *names, data=None, binary=None, more=()):
        for name in names:
            common = [
                "--name",
                name,
                "--data-dir",
                data or self.data(name),
                "--secrets",
                self.own_secrets.get(name, self.secrets),
                *more,
            ]
            program = binary or self.binary
            listed = [] if self.file.get("collector") else self.options("--collector", self.members)
            if "-" in name:
                process = self.spawn(
                    name,
                    [program, "probe", *common, "--config", self.config, "--read", "-", *listed],
                    stdin=subprocess.PIPE,
                    bufsize=0,
                    group=self.group(name),
                )
                threading.Thread(target=self.feed, args=(self.taps.get(name, name), process.stdin), daemon=True).start()
            elif name[0] == "e":
                self.spawn(
                    name, [program, "etcd", *common, *self.options("--member", self.etcd)], group=self.group(name)
                )
            else:
                address = self.member(name).split("=")[1]
                api = f"127.0.0.1:{int(address.split(':')[1]) + 1000}"
                self.apis[name] = "http://" + api
                nearest = (int(name[1:]) - 1) % len(self.etcd)
                etcd = [
                    w
                    for e in self.etcd[nearest:] + self.etcd[:nearest]
                    for w in ("--etcd", self.member(e).split("=")[1])
                ]
                self.spawn(
                    name,
                    [
                        program,
                        "collector",
                        *common,
                        "--config",
                        self.config,
                        "--listen",
                        address,
                        "--api",
                        api,
                        *etcd,
                        *listed,
                    ],
                    group=self.group(name),
                )

    def group(self, name):
        return self.groups.setdefault(name, 60000 + len(self.groups))

    def cut_off(self, *probes):
        """Cuts the uplinks of these probes and mends all others."""
        rules = "".join(f"meta skgid {self.group(name)} meta l4proto tcp reject with tcp reset; " for name in probes)
        table = (
            f"table inet cut {{}}\ndelete table inet cut\ntable inet cut "
            f"{{ chain out {{ type filter hook output priority 0; {rules}}}; }}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)

    def probes(self):
        return [table["name"] for table in self.file["probe"]]

    def sightings(self, tap, second):
        """What the tap sees in that second. It also sees BFD, ten times a second."""
        seen = []
        for flow in self.flows:
            places = [i for i, hop in enumerate(flow.hops) if hop.probe == tap]
            for origin in (second - 1, second) if places else ():
                for noise, stamps in packets_of(flow, origin):
                    seen += [
                        (stamps[i], flow.frame(noise, i))
                        for i in places
                        if i < len(stamps) and stamps[i] // 10**6 == second
                    ]
        bfd = struct.pack("!BBHHHBBH", 0x45, 0, 52, 0, 0, 255, 17, 0) + bytes([169, 254, 0, 1, 169, 254, 0, 2])
        bfd += struct.pack("!HHHH", 49152, 3784, 32, 0) + bytes([0x20, 0xC0, 3, 24]) + bytes(20)
        return sorted(seen + [(second * 10**6 + n * 100_000 + 500, bfd) for n in range(10)])

    def feed(self, tap, pipe):
        with contextlib.suppress(OSError, ValueError):
            pipe.write(PCAP_HEADER)
            for second in itertools.count(int(time.time())):
                for tick, frames in itertools.groupby(self.sightings(tap, second), lambda s: s[0] // 100_000):
                    time.sleep(max(0, (tick + 1) / 10 - time.time()))
                    pipe.write(b"".join(record(*frame) for frame in frames))

    def stop(self, *labels, how=signal.SIGKILL):
        gone = [self.running.pop(label) for label in labels if label in self.running]
        for process in gone:
            process.send_signal(how)
        for process in gone:
            process.wait(60)

    def wipe(self, *names):
        self.stop(*names)
        time.sleep(0.3)
        for name in names:
            shutil.rmtree(self.data(name), ignore_errors=True)

    def get(self, route, at=None, **parameters):
        failure = OSError("no collector runs")
        for name in [at] if at else [m for m in self.members if m in self.running]:
            try:
                url = f"{self.apis[name]}/api/v1/{route}?{urllib.parse.urlencode(parameters)}"
                with urllib.request.urlopen(url, timeout=20) as reply:
                    return json.load(reply)
            except urllib.error.HTTPError as error:
                failure = OSError(f"{error.code} {error.read().decode()}")
            except Exception as error:
                failure = OSError(str(error))
        raise failure

    def api(self):
        return ["--api", self.apis[next(m for m in self.members if m in self.running)]]

    def ready(self, *names):
        return all(
            urllib.request.urlopen(self.apis[name] + "/healthz", timeout=3).status == 200
            for name in names or self.members
        )

    def final(self, route="paths", at=None, **parameters):
        """The final rows, and what the answer names as unavailable."""
        parameters = {"start": int(BEGAN) - 5, "end": int(time.time()) + 5, "state": "final", **parameters}
        parameters = {k: v for k, v in parameters.items() if v is not None}
        rows, lacks = [], set()
        for _ in range(1000):
            page = self.get(route, at, **parameters)
            rows += page["rows"]
            lacks |= set(page["unavailable"])
            if page["next"] is None:
                break
            parameters["cursor"] = page["next"]
        return rows, sorted(lacks)

    def measures(self, seconds=60, what=None, at=None, paths=None):
        """Waits until a second that is yet to come is final and decided on every path."""
        start, paths = int(time.time()) + 1, paths or len({flow.path for flow in self.flows})

        def done():
            rows = self.final(at=at, start=start, end=start + 1000, segment="wan")[0]
            times = [row["time"] for row in rows if row["delivered"] and not row["unknown"]]
            return next((t for t in times if times.count(t) >= paths), None)

        return wait_for(done, seconds, what)

    def launch(self):
        self.start(*self.etcd, *self.members)
        wait_for(self.ready, 90, "the collectors")
        self.start(*self.probes())
        first = self.measures(90, "the first final rows")
        say("the cluster measures")
        return first

    def restore(self, backup, *names, more=(), **options):
        return [
            self.run("restore", "--from", backup, "--data-dir", self.data(name), *more, **options) for name in names
        ]

    def spooled(self):
        """How many batches the probes still hold, by the status."""
        return sum(map(int, re.findall(r'"unacknowledged_batches": (\d+)', json.dumps(self.get("status")["probes"]))))

    def problems(self, at=None):
        try:
            status = self.get("status", at)
            return sorted(set(status["problems"] + [p for c in status["collectors"] for p in c.get("problems") or []]))
        except OSError as error:
            return [f"no status: {error}"]

    def audit(self, known, at=None):
        """For `mesh`. Holds `known`, every final row seen so far, against the cluster's answer. Adds the new ones."""
        rows, lacks = self.final(at=at, segment="wan")
        now = {key(row): row for row in rows}
        changed = [k for k in known if k in now and any(now[k].get(f) != v for f, v in known[k].items())]
        missing = [k for k in known if k not in now]
        for k, row in now.items():
            known.setdefault(k, row)
        untrue = [r for r in rows if r["sent"] > 20 or r["lost"] > 1 or r["delivered"] > 19]
        short = collections.defaultdict(list)
        for r in rows:
            if not whole(r):
                short[json.dumps(sorted({u["reason"] for u in r["unknown_because"]}))].append(r["time"])
        counts = collections.Counter(k[0] for k in now)
        say(
            f"audit {at or ''}: {len(rows)} rows, twice {len(rows) - len(now)}, changed {len(changed)}, "
            f"untrue {len(untrue)},",
            f"missing {len(missing)} ({ranges(k[0] for k in missing)}), short "
            f"{ {k: ranges(v) for k, v in short.items()} },",
            f"held {ranges(counts)}, partly "
            f"{ranges(t for t, n in counts.items() if n < max(counts.values()))}, named {lacks[:3]}",
        )
        return changed, missing, lacks


@functools.lru_cache(20000)
def packets_of(flow, second):
    return list(flow.packets(second))


def record(stamp, frame):
    return struct.pack("<IIII", *divmod(stamp, 10**6), len(frame), len(frame)) + frame


class Follower:
    """Follows the stream of final path rows with one cursor, at whichever collector answers."""

    def __init__(self, rig):
        self.rig, self.rows, self.named, self.errors, self.cursor = rig, [], set(), set(), None
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self):
        parameters = {"segment": "wan", "start": int(BEGAN) - 5, "wait": 1}
        for _ in range(100_000):
            try:
                page = self.rig.get("stream", **parameters)
                self.rows += [{**row, "got": time.time()} for row in page["rows"]]
                self.named |= set(page["unavailable"])
                self.cursor = parameters["cursor"] = page["next"]
            except OSError as error:
                self.errors.add(str(error)[:150])
            time.sleep(0.3)

    def audit(self):
        """The final rows that it was not given, and those that it was given twice."""
        rows = self.rig.final(segment="wan")[0]
        wait_for(lambda: {key(row) for row in rows} <= {key(row) for row in self.rows}, 8)
        given = [key(row) for row in self.rows]
        skipped = sorted({key(row) for row in rows} - set(given))
        twice = len(given) - len(set(given))
        say(
            f"follower: {len(given)} rows, twice {twice}, skipped {len(skipped)} ({ranges(k[0] for k in skipped)}),",
            f"late {ranges(r['time'] for r in self.rows if r['got'] - r['time'] > 11)},",
            f"refusals {[e for e in self.errors if e[0] in '45']}, named {sorted(self.named)[:3]}",
        )
        return skipped, twice


def main(test):
    """`test` takes a folder, and returns whether the promise held and what it saw."""
    if os.getpid() != 1:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    folder = Path(tempfile.mkdtemp(prefix=Path(sys.argv[0]).name + "-"))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        held, seen = test(folder)
        code, line = (0, "HELD: " + seen) if held else (1, "BROKEN: " + seen)
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"HARNESS: {error}"
    for pid in [int(name) for name in os.listdir("/proc") if name.isdigit() and name != "1"]:
        with contextlib.suppress(OSError):  # This /proc shows only the processes of this script's own namespace.
            os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)
    if logs := os.environ.get("KEEP_LOGS"):
        for log in folder.glob("*.log"):
            os.makedirs(Path(logs) / folder.name, exist_ok=True)
            shutil.copy(log, Path(logs) / folder.name)
    shutil.rmtree(folder, ignore_errors=True)
    print(line, flush=True)
    os._exit(code)
