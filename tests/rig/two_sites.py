"""Two sites, a and b, with packets whose true fates are known. Feeds `analyze`, or real probes and a cluster."""
import collections
import json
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
PCAP = struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 65535, 1)
COUNTS = "sent delivered lost unknown duplicates repeats".split()
OPEN = []


def checksum(data):
    return 0xFFFF - (int.from_bytes(data + b"\0" * (len(data) % 2), "big") - 1) % 0xFFFF - 1


def addr(a):
    return socket.inet_pton(socket.AF_INET6 if ":" in a else socket.AF_INET, a)


def summed(src, dst, proto, body, at):
    return (
        body[:at]
        + struct.pack("!H", checksum(addr(src) + addr(dst) + struct.pack("!HH", proto, len(body)) + body) or 0xFFFF)
        + body[at + 2 :]
    )


def ip(src, dst, proto, body, ident=0, ttl=64, dscp=0, mtu=99999):
    """The packet, or its fragments, as a list."""
    out, step = [], len(body) if len(body) + 40 <= mtu else (mtu - 48) // 8 * 8
    for at in range(0, len(body), step):
        part, more = body[at : at + step], at + step < len(body)
        if ":" in src:
            if step < len(body):
                part = struct.pack("!BBHI", proto, 0, at | more, ident) + part
            out.append(
                struct.pack("!IHBB", 6 << 28 | dscp << 22, len(part), 44 if step < len(body) else proto, ttl)
                + addr(src)
                + addr(dst)
                + part
            )
        else:
            head = (
                struct.pack(
                    "!BBHHHBBH", 0x45, dscp << 2, 20 + len(part), ident & 0xFFFF, at // 8 | more << 13, ttl, proto, 0
                )
                + addr(src)
                + addr(dst)
            )
            out.append(head[:10] + struct.pack("!H", checksum(head)) + head[12:] + part)
    return out


def udp(src, dst, sport, dport, data, **more):
    return ip(
        src, dst, 17, summed(src, dst, 17, struct.pack("!HHHH", sport, dport, 8 + len(data), 0) + data, 6), **more
    )


def tcp(src, dst, sport, dport, data, seq=1, ack=1, flags=16, options=b"", window=500, **more):
    head = struct.pack(
        "!HHIIBBHHH", sport, dport, seq % 2**32, ack % 2**32, 5 + len(options) // 4 << 4, flags, window, 0, 0
    )
    return ip(src, dst, 6, summed(src, dst, 6, head + options + data, 16), **more)


def ether(packet):
    return (b"\2\0\0\0\0\2\2\0\0\0\0\1" + (b"\x86\xdd" if packet[0] >> 4 == 6 else b"\x08\0") + packet).ljust(60, b"\0")


class Net:
    """A probe is SITE-eN (an edge) or SITE-hN (a hand-off). Sites a, b and c have 10.1, 10.2 and 10.3.0.0/16."""

    def __init__(
        self,
        probes="a-h1 b-h1",
        seconds=20,
        one_in=1,
        wait_ms=2000,
        clocks={},
        carriers={},
        more="",
        seed=1,
        link_mbps=2000,
        circuits={},
        matching="",
    ):
        self.dir, self.seconds, self.children, self.random = (
            tempfile.mkdtemp(prefix="porter-"),
            seconds,
            [],
            random.Random(seed),
        )
        self.t0, self.frames, self.error = int(time.time()) // 3600 * 3600 - 6600, {}, {}
        OPEN.append(self)
        text = (
            f"[sampling]\none_in = {json.dumps(one_in)}\n[matching]\nloss_wait_ms = "
            f"{wait_ms}\n{matching}\n[retention]\ndisk_cap_gib = 1\n"
        )
        for n, site in enumerate("abc", 1):
            text += (
                f'[[site]]\nname = "{site}"\nprefixes = ["10.{n}.0.0/16", "2001:db8:{n}::/48"]\nlink_mbps '
                f"= {link_mbps}\n"
            )
        for n, name in enumerate(probes.split()):
            clock = clocks.get(name, 5)
            text += (
                f'[[probe]]\nname = "{name}"\nsite = "{name[0]}"\nposition = '
                f'"{"edge" if name[2] == "e" else "handoff"}"\n'
            )
            text += f'clock = {{ source = "declared", max_error_us = {clock} }}\n' if clock else ""
            text += f'carrier = "{carriers[name]}"\n' if name in carriers else ""
            text += f'circuit = "{circuits[name]}"\n' if name in circuits else ""
            ends = [f"10.{'abc'.index(name[0]) + 1}.25{n % 5}.{k}" for k in (1, 2)]  # BFD keeps every tap healthy.
            self.frames[name], self.error[name] = [], lambda t: 0
            for k in range(-60, (seconds + 4 + wait_ms // 1000) * 20):
                self.see(
                    name, k / 20 + n / 1000, udp(ends[k % 2], ends[1 - k % 2], 49152, 3784, bytes(24), ttl=255, ident=k)
                )
        self.config, self.text = f"{self.dir}/network.toml", text + more
        open(self.config, "w").write(self.text)

    def see(self, probe, t, packets):
        self.frames[probe] += [(t + k * 1e-5, ether(p)) for k, p in enumerate(packets)]

    def times(self, pps, start=0, end=None):
        t = start + self.random.random() / pps
        while t < (end or self.seconds):
            yield t
            t += self.random.uniform(0.5, 1.5) / pps

    def background(self, way, pps=100, ms=10, loss=0, port=5000, hops=0, **when):
        """Distinct UDP datagrams along `way`. Returns how many were sent, and how many the WAN lost."""
        way, sent, lost = way.split(), 0, 0
        src, dst = (f"10.{'abc'.index(p[0]) + 1}.0.10" for p in (way[0], way[-1]))
        for t in self.times(pps, **when):
            sent, data, ttl = sent + 1, self.random.randbytes(64), 64
            for before, probe in zip([way[0]] + way, way):
                if before[0] != probe[0]:
                    if self.random.random() < (loss(t) if callable(loss) else loss):
                        lost += 1
                        break
                    t, ttl = t + ms / 1000 + self.random.random() * 1e-4, ttl - hops
                t += 5e-5
                self.see(probe, t, udp(src, dst, port, port, data, ident=sent, ttl=ttl))
        return sent, lost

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
        return self.run_analyze("--config", self.config, *args, *more)

    def run_analyze(self, *args):
        done = subprocess.run(
            [SOJOURN, "analyze", "--format", "jsonl", "--rows", "all", *args],
            capture_output=True,
            text=True,
            timeout=120,
        )
        self.warnings = done.stderr
        if done.returncode:
            raise RuntimeError(f"exit {done.returncode}: {done.stderr}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    def spawn(self, name, *args, **more):
        self.children.append(
            subprocess.Popen(args, stdout=open(f"{self.dir}/{name}.log", "a"), stderr=subprocess.STDOUT, **more)
        )
        return self.children[-1]

    def sj(self, *args):
        return subprocess.run(
            [SOJOURN, *map(str, args), "--dir", f"{self.dir}/up"], capture_output=True, text=True, timeout=60
        )

    def start_probe(self, name):
        command = next(p["command"] for p in self.cluster["probes"] if p["name"] == name)
        probe = self.spawn(name, *command, "--read", "-", stdin=subprocess.PIPE, bufsize=0)
        probe.stdin.write(PCAP)
        self.pipes[name] = probe

    def start(self):
        """Three collectors, and real probes whose frames come on standard input in real time."""
        self.spawn("up", SOJOURN, "up", "--config", self.config, "--dir", f"{self.dir}/up")
        for _ in range(300):
            time.sleep(0.2)
            if os.path.exists(f"{self.dir}/up/cluster.json") and self.sj("status").stdout:
                break
        self.cluster, self.t0, self.pipes = json.load(open(f"{self.dir}/up/cluster.json")), int(time.time()) + 5, {}
        for name in self.frames:
            self.start_probe(name)
            threading.Thread(target=self.feed, args=[name], daemon=True).start()

    def feed(self, name):
        frames = collections.deque(sorted(self.frames[name]))
        while frames and self in OPEN:
            out, now = [], time.time() - self.t0
            while frames and frames[0][0] <= now:
                out.append(self.record(name, *frames.popleft()))
            try:
                if out:
                    self.pipes[name].stdin.write(b"".join(out))
            except OSError:
                pass
            time.sleep(0.005)

    def until(self, t):
        time.sleep(max(0, self.t0 + t - time.time()))

    def apply(self, old, new):
        assert old in self.text
        self.text = self.text.replace(old, new, 1)
        open(self.config, "w").write(self.text)
        done = self.sj("apply", "--config", self.config)
        assert done.returncode == 0, done.stderr

    def lines(self, *args):
        return [
            json.loads(line)
            for line in self.sj(
                *args, "--format", "jsonl", "--start", self.t0 - 1, "--end", self.t0 + self.seconds + 3
            ).stdout.splitlines()
        ]

    def final_rows(self):
        self.until(self.seconds + 3)
        for _ in range(60):
            rows = [r for r in self.lines("paths") if r["sent"] or r["repeats"]]
            if rows and all(r["state"] == "final" for r in rows):
                return rows + self.lines("flows")
            time.sleep(1)
        raise RuntimeError("rows are not final")

    def rows(self):
        """From `analyze`, or with --live from a cluster."""
        if "--live" not in sys.argv:
            return self.analyze()
        self.start()
        return self.final_rows()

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


def total(rows, segment="wan", src="a", flow=None):
    """Sums the path rows, or the flow rows for which `flow` holds."""
    own = [
        r
        for r in rows
        if r["segment"] == segment
        and r["src_site"] == src
        and (r.get("flow") and flow(r["flow"]) if flow else not r.get("flow"))
    ]
    out = {f: sum(r[f] for r in own) for f in COUNTS}
    out["timed"] = sum(r["delay_us"]["count"] for r in own if r["delay_us"])
    out["why"] = sorted({f"{w['reason']}@{w.get('probe')}" for r in own for w in r["unknown_because"]})
    return out


def main(body):
    """`body` returns (whether the bug shows, the last line). A cluster gets a network namespace of its own."""
    if "--live" in sys.argv and not os.environ.get("PORTER_INSIDE"):
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], {**os.environ, "PORTER_INSIDE": "1"})
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if "--live" in sys.argv:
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
