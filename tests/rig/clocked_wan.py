"""A small model of a WAN with true delays and a clock for each tap. It feeds real probes, live or from files, or
`analyze`."""
import bisect
import collections
import csv
import io
import json
import math
import os
import random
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

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
CONTROL = "--control" in sys.argv
OPEN = []
PCAP = struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 65535, 1)


def checksum(data):
    data += b"\0" * (len(data) % 2)
    return 0xFFFF - (int.from_bytes(data, "big") - 1) % 0xFFFF - 1


def udp(src, dst, sport, dport, data, ttl, ident):
    ends = socket.inet_aton(src) + socket.inet_aton(dst)
    body = struct.pack("!HHHH", sport, dport, 8 + len(data), 0) + data
    body = body[:6] + struct.pack("!H", checksum(ends + struct.pack("!HH", 17, len(body)) + body) or 0xFFFF) + data
    head = struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(body), ident & 0xFFFF, 0x4000, ttl, 17, 0) + ends
    mac = b"\1\0\x5e" + bytes([ends[5] & 127]) + ends[6:] if ends[4] >> 4 == 14 else b"\2\0\0\0\0\2"
    return mac + b"\2\0\0\0\0\1\x08\0" + head[:10] + struct.pack("!H", checksum(head)) + ends + body


def site_of(probe):
    return probe.split("-")[0]


def is_edge(probe):
    return "-edge" in probe


def back(probes):
    return " ".join(reversed(probes.split()))


class Net:
    """`sites` maps a name to its `via`. Site N, from 1, has 10.N.0.0/16. A probe is SITE-edge, or
    SITE-CARRIER[DIGIT][:CIRCUIT]. `sources` maps a probe to "none", "file" or its declared error in µs.
    `error[probe](t)` is what its stamps are off by, in seconds."""

    def __init__(self, sites, probes, sources={}, default=5, more="", seconds=30, one_in=1, link_mbps=2000, seed=1):
        self.dir, self.seconds, self.children, self.sites = tempfile.mkdtemp(prefix="delays-"), seconds, [], list(sites)
        self.frames, self.random, self.flows, self.error, self.reading = {}, random.Random(seed), 0, {}, {}
        self.truth, self.ms, self.jitter, self.hop = collections.defaultdict(list), {}, 0.05, (0.04, 0.05)
        self.t0 = int(time.time()) // 3600 * 3600 - 7200 + 600
        self.file_every = 0.25
        OPEN.append(self)
        text = f"[sampling]\none_in = {json.dumps(one_in)}\n[retention]\ndisk_cap_gib = 1\n"
        for n, (name, via) in enumerate(sites.items(), 1):
            text += (
                f'[[site]]\nname = "{name}"\nprefixes = ["10.{n}.0.0/16", "198.18.{n}.0/24"]\nlink_mbps = {link_mbps}\n'
            )
            text += f"via = {json.dumps(via)}\n" if via else ""
        for n, probe in enumerate(probes.split()):
            name, _, circuit = probe.partition(":")
            site, kind = name.split("-")
            source = sources.get(name, default)
            clock = (
                '"none"'
                if source == "none"
                else f'{{ source = "file", path = "{self.dir}/{name}.clock" }}'
                if source == "file"
                else f'{{ source = "declared", max_error_us = {source} }}'
            )
            if (
                source == "file"
            ):  # (offset, bound) in seconds, or None while the source is lost. By default it tells the truth.
                self.reading[name] = lambda t, name=name: (-self.error[name](t), 3e-6)
            text += f'[[probe]]\nname = "{name}"\nsite = "{site}"\nclock = {clock}\n'
            text += (
                'position = "edge"\n'
                if is_edge(name)
                else f'position = "handoff"\ncarrier = "{kind.rstrip("0123456789").title()}"\n'
            )
            text += f'circuit = "{circuit}"\n' if circuit else ""
            self.frames[name], self.error[name] = [], lambda t: 0
            # Steady frames: BFD at a hand-off, and a host's keepalive to its router at an edge.
            a, b = (self.host(site, 2), self.host(site, 1)) if is_edge(name) else (f"172.31.{n}.1", f"172.31.{n}.2")
            for k in range(-100, (seconds + 6) * 20):
                a, b = b, a
                self.frames[name].append((k / 20 + n / 1000, udp(a, b, 49152, 3784, bytes(24), 255, k)))
        self.config = f"{self.dir}/network.toml"
        open(self.config, "w").write(text + more)

    def host(self, site, n=10):
        return f"10.{self.sites.index(site) + 1}.0.{n}"

    def chain(self, probes, t=0, ms=0, hops=0):
        """Sightings (probe, ms, routers passed). A hop takes 40 to 50 µs, and a leg `self.ms[from, to]`, by default
        10 ms."""
        out, last = [], None
        for probe in probes.split():
            if last:
                inside = site_of(last) == site_of(probe)
                step = self.ms.get((last, probe), 0 if inside else 10)
                ms += (step(t) if callable(step) else step) + (
                    self.random.uniform(*self.hop) if inside else self.random.uniform(0, self.jitter)
                )
                hops += inside
            out.append((probe, ms, hops))
            last = probe
        return out

    def note(self, t, seen):
        src, dst = site_of(seen[0][0]), site_of(seen[-1][0])
        last = max(n for n, one in enumerate(seen) if site_of(one[0]) == src)
        first = min(n for n, one in enumerate(seen) if site_of(one[0]) == dst)
        parts = [
            ("end_to_end", 0, len(seen) - 1),
            ("wan", last, first),
            ("egress", 0, last),
            ("ingress", first, len(seen) - 1),
        ]
        parts += [
            ("transit" if site_of(seen[n][0]) == site_of(seen[n + 1][0]) else "leg", n, n + 1)
            for n in range(last, first)
        ]
        for segment, a, b in parts:
            if a < b:
                self.truth[src, dst, segment, seen[a][0]].append(
                    (t + seen[a][1] / 1000, (seen[b][1] - seen[a][1]) * 1000)
                )

    def flow(self, way, pps=100, start=0, end=None, group=None, nat=False, port=5000, host=10):
        """`way` names the probes in order, or is a function of time that does. For a group it is a list, with one
        way for each receiver."""
        self.flows += 1
        ident, t = self.random.randrange(65536), start + self.random.random() / pps
        while t < (end or self.seconds):
            ways = way(t) if callable(way) else way
            ident, data, known = ident + 1, self.random.randbytes(64), {}
            for probes in map(str.split, [ways] if isinstance(ways, str) else ways):
                n = sum(tuple(probes[: k + 1]) in known for k in range(len(probes)))
                rest = (
                    self.chain(" ".join(probes[n - 1 :]), t, *known[tuple(probes[:n])][1:])[1:]
                    if n
                    else self.chain(" ".join(probes), t)
                )
                src, dst = site_of(probes[0]), group or self.host(site_of(probes[-1]), host)
                for k, (probe, ms, hops) in enumerate(rest):
                    known[tuple(probes[: n + k + 1])] = probe, ms, hops
                    a, b, sport, dport = self.host(src, host), dst, 20000 + self.flows, port
                    if nat == "out" and probe != probes[0]:
                        a, sport = f"198.18.{self.sites.index(src) + 1}.1", sport + 20000
                    if nat == "in" and probe != probes[-1]:
                        b, dport = f"198.18.{self.sites.index(site_of(probes[-1])) + 1}.1", port + 20000
                    self.frames[probe].append((t + ms / 1000, udp(a, b, sport, dport, data, 64 - hops, ident)))
                self.note(t, [known[tuple(probes[: k + 1])] for k in range(len(probes))])
            t += self.random.uniform(0.5, 1.5) / pps

    def both_ways(self, way, pps=100, **more):
        self.flow(way, pps, **more)
        self.flow((lambda t: back(way(t))) if callable(way) else back(way), pps, **more)

    def record(self, name, t, data):
        return (
            struct.pack(
                "<IIII",
                *divmod(self.t0 * 10**9 + round((t + self.error[name](t)) * 1e9), 10**9),
                len(data),
                len(data),
            )
            + data
        )

    def write(self):
        for name, frames in self.frames.items():
            open(f"{self.dir}/{name}.pcap", "wb").write(
                PCAP + b"".join(self.record(name, *one) for one in sorted(frames))
            )

    def analyze(self, *more):
        self.write()
        args = [a for name in self.frames for a in ("--capture", f"{name}={self.dir}/{name}.pcap")]
        done = subprocess.run(
            [SOJOURN, "analyze", "--config", self.config, "--format", "jsonl", *args, *more],
            capture_output=True,
            text=True,
        )
        self.warnings = done.stderr
        if done.returncode:
            raise RuntimeError(done.stderr)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def spawn(self, name, *args, **more):
        self.children.append(
            subprocess.Popen(args, stdout=open(f"{self.dir}/{name}.log", "a"), stderr=subprocess.STDOUT, **more)
        )
        return self.children[-1]

    def up(self):
        self.spawn("up", SOJOURN, "up", "--config", self.config, "--dir", f"{self.dir}/up")
        for _ in range(300):
            time.sleep(0.2)
            if os.path.exists(f"{self.dir}/up/cluster.json") and self.sj("status", check=False):
                self.cluster = json.load(open(f"{self.dir}/up/cluster.json"))
                return
        raise RuntimeError("no cluster: " + open(f"{self.dir}/up.log").read())

    def probe(self, name, *source, **more):
        return self.spawn(
            name, *next(p["command"] for p in self.cluster["probes"] if p["name"] == name), *source, **more
        )

    def replay(self):
        """Three collectors, and a probe for each capture file. Returns the final path rows."""
        self.write()
        self.up()
        for probe in [self.probe(name, "--read", f"{self.dir}/{name}.pcap") for name in self.frames]:
            if probe.wait(120) != 0:
                raise RuntimeError("a probe failed")
        return self.final_rows()

    def start(self):
        """The same, with each capture written to its probe's standard input in real time."""
        self.up()
        self.t0 = int(time.time()) + 7
        self.pipes = {
            name: self.probe(name, "--read", "-", stdin=subprocess.PIPE, bufsize=0, group=40000 + n)
            for n, name in enumerate(self.frames)
        }
        for probe in self.pipes.values():
            probe.stdin.write(PCAP)
        threading.Thread(target=self.feed, daemon=True).start()

    def feed(self):
        left, written = {name: collections.deque(sorted(frames)) for name, frames in self.frames.items()}, -99
        while any(left.values()) and self in OPEN:
            now = time.time() - self.t0
            try:
                if now > written + self.file_every:
                    written = now
                    for name, reading in self.reading.items():
                        if reading(now):
                            at = self.t0 + now + self.error[name](now)
                            open(f"{self.dir}/new", "w").write(
                                "sojourn-clock-1 %.9f %.9f %.6f %.6f\n" % (*reading(now), at, at + 3)
                            )
                            os.rename(f"{self.dir}/new", f"{self.dir}/{name}.clock")
                for name, frames in left.items():
                    out = []
                    while frames and frames[0][0] <= now:
                        out.append(self.record(name, *frames.popleft()))
                    if out and self.pipes[name].poll() is None:
                        self.pipes[name].stdin.write(b"".join(out))
            except OSError:
                pass
            time.sleep(0.004)

    def live(self):
        """Runs it all in real time. Returns the final path rows, and keeps the status of 2 s before the end."""
        self.start()
        self.until(self.seconds - 2)
        self.status = self.sj("status")
        print(
            "".join(
                f"  {line}\n" for line in self.status.splitlines() if line.startswith("Degraded") or "jumped" in line
            ),
            end="",
        )
        self.until(self.seconds + 1)
        return self.final_rows()

    def cut(self, *names):
        """Cuts the uplinks of these live probes, and of no others."""
        drops = "".join(f"meta skgid {40000 + list(self.frames).index(name)} drop; " for name in names)
        subprocess.run(
            [
                "nft",
                "table inet cut; delete table inet cut; table inet cut { chain out { type filter hook output "
                "priority 0; %s}; }" % drops,
            ],
            check=True,
        )

    def until(self, t):
        time.sleep(max(0, self.t0 + t - time.time()))

    def final_rows(self):
        last = math.floor(max(t for all in self.truth.values() for t, _ in all)) - 1
        for _ in range(60):
            rows = self.lines("paths", check=False)
            if rows and all(r["state"] == "final" for r in rows) and max(r["time"] for r in rows) >= self.t0 + last:
                time.sleep(2)
                return self.lines("paths")
            time.sleep(1)
        raise RuntimeError("rows are not final")

    def sj(self, *args, check=True):
        done = subprocess.run(
            [SOJOURN, *map(str, args), "--dir", f"{self.dir}/up"], capture_output=True, text=True, timeout=60
        )
        if done.returncode and check and not done.stdout:
            raise RuntimeError(done.stderr)
        return done.stdout

    def period(self):
        return "--start", self.t0, "--end", self.t0 + self.seconds

    def lines(self, *args, check=True):
        return [
            json.loads(line) for line in self.sj(*args, "--format", "jsonl", *self.period(), check=check).splitlines()
        ]

    def incidents(self, *args):
        found = self.lines("incidents", *args)
        for i in found:
            print(
                f"  incident {i['start'] - self.t0}..{i['end'] - self.t0} {i['kind']} {i['segment']} "
                f"carrier={i['carrier']}: {i['summary']}"
            )
        return found

    def report(self, *args):
        return list(
            csv.DictReader(
                io.StringIO(self.sj("report", "--start", self.t0 + 5, "--end", self.t0 + self.seconds - 3, *args))
            )
        )

    def wrong(self, rows, slack=0.06):
        """Rows with a figure outside its bound, however packets within `slack` of the row's ends are counted, or a
        wrong `degraded`."""
        out = []
        for all in self.truth.values():
            all.sort()
        for r in rows:
            d = r.get("delay_us")
            if not d or r.get("flow"):
                continue
            if d["degraded"] != (d["error_bound"] is None or d["error_bound"] > 200):
                out.append((r, "degraded", 0))
            if d["error_bound"] is None:
                continue
            all, t = self.truth[key(r)], r["time"] - self.t0
            true = sorted(
                x for _, x in all[bisect.bisect(all, (t - slack,)) : bisect.bisect(all, (t + r["seconds"] + slack,))]
            )
            n = d["count"]
            if n > len(true):
                out.append((r, "count", n - len(true)))
                continue

            def figures(v):
                return dict(
                    min=v[0], mean=sum(v) / n, p50=v[math.ceil(0.5 * n) - 1], p99=v[math.ceil(0.99 * n) - 1], max=v[-1]
                )

            low, high = figures(true[:n]), figures(true[-n:])
            by, name = max(
                (max(low[f] - d[f], d[f] - high[f]) - (d.get("percentile_error") or 0) * (f[0] == "p"), f) for f in low
            )
            if by > d["error_bound"] + 1:
                out.append((r, name, by))
        return out

    def show(self, rows):
        wrong = self.wrong(rows)
        for k in sorted({key(r) for r in rows}):
            own = [r for r in rows if key(r) == k]
            timed = [r["delay_us"] for r in own if r["delay_us"]]
            bounds = sorted(d["error_bound"] or math.inf for d in timed) or [0]
            off = [by for r, _, by in wrong if key(r) == k]
            print(
                "  %s>%s %s %s:" % k,
                *(f"{sum(r[f] for r in own)} {f}," for f in ("sent", "lost", "unknown") if any(r[f] for r in own)),
                f"{sum(d['count'] for d in timed)} timed, bound "
                f"{bounds[0]:.0f}/{bounds[len(bounds) // 2]:.0f}/{bounds[-1]:.0f} µs,",
                f"{sum(d['degraded'] for d in timed)} of {len(timed)} degraded",
                f"WRONG {len(off)} by {max(off):.0f}" if off else "",
            )

    def close(self):
        OPEN.remove(self)
        for child in reversed(self.children):
            child.send_signal(signal.SIGCONT)
            child.terminate()
        for child in self.children:
            try:
                child.wait(15)
            except subprocess.TimeoutExpired:
                child.kill()
        shutil.rmtree(self.dir, ignore_errors=True)


def key(row):
    return row["src_site"], row["dst_site"], row["segment"], row["from"]


def timed(rows, **fields):
    return [r["delay_us"] for r in rows if r["delay_us"] and all(r.get(k.rstrip("_")) == v for k, v in fields.items())]


def usual_bound(delays):
    return sorted(d["error_bound"] or math.inf for d in delays)[len(delays) // 2] if delays else math.inf


def multicast(*receivers):
    return f'[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = {json.dumps(receivers)}\n'


def main(body):
    """Runs `body` in a network namespace of its own. It returns (whether the bug shows, the last line)."""
    if not os.environ.get("DELAYS_INSIDE"):
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], {**os.environ, "DELAYS_INSIDE": "1"})
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        shows, line = body()
        code = int(bool(shows))
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"the harness failed: {error!r}"
    for net in OPEN[:]:
        net.close()
    print(("BUG: " if code == 1 else "ok: " if code == 0 else "") + line)
    sys.exit(code)
