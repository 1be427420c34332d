"""Made-up traffic between sites a (10.1/16) and b (10.2/16) with a known truth, fed to `analyze` or to real probes
and collectors."""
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
import urllib.parse
import urllib.request
from pathlib import Path

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
CONTROL = "--control" in sys.argv
T0 = 1767225600


def ip(text):
    return socket.inet_pton(socket.AF_INET6 if ":" in text else socket.AF_INET, text)


def checksum(data):
    return 0xFFFF - (int.from_bytes(data + b"\0" * (len(data) & 1), "big") % 0xFFFF or 0xFFFF)


def frame(src, dst, proto, body, ident=0, dscp=0, ttl=64, frag=0):
    if len(src) == 16:
        return (
            b"\2\0\0\0\0\1\2\0\0\0\0\2\x86\xdd"
            + struct.pack("!IHBB", 6 << 28 | dscp << 22, len(body), proto, ttl)
            + src
            + dst
            + body
        )
    head = struct.pack("!BBHHHBBH", 0x45, dscp << 2, 20 + len(body), ident & 0xFFFF, frag, ttl, proto, 0) + src + dst
    return b"\2\0\0\0\0\1\2\0\0\0\0\2\x08\0" + head[:10] + struct.pack("!H", checksum(head)) + head[12:] + body


def udp_body(flow, data):
    src, dst, sport, dport = flow
    head = struct.pack("!HHH", sport, dport, 8 + len(data))
    return (
        head
        + struct.pack(
            "!H", checksum(src + dst + struct.pack("!HH", 17, 8 + len(data)) + head + b"\0\0" + data) or 0xFFFF
        )
        + data
    )


def udp(flow, data, ident=0, dscp=0, ttl=64):
    return frame(flow[0], flow[1], 17, udp_body(flow, data), ident, dscp, ttl)


def tcp(flow, seq, ack, data, stamp=None, ident=0, flags=0x10, dscp=0, ttl=64):
    src, dst, sport, dport = flow
    options = struct.pack("!III", 0x0101080A, *stamp) if stamp else b""
    head = struct.pack(
        "!HHIIBBH", sport, dport, seq & 0xFFFFFFFF, ack & 0xFFFFFFFF, (5 + len(options) // 4) << 4, flags, 5000
    )
    rest = b"\0\0" + options + data
    total = checksum(src + dst + struct.pack("!HH", 6, 18 + len(rest)) + head + rest)
    return frame(src, dst, 6, head + struct.pack("!H", total) + rest, ident, dscp, ttl)


def network(one_in, mbps=(2000, 2000, 2000), extra="", probes=("a-h", "b-h")):
    text = f"[sampling]\none_in = {json.dumps(one_in)}\n"
    for n, (site, speed) in enumerate(zip("abc", mbps), 1):
        text += (
            f'[[site]]\nname = "{site}"\nprefixes = ["10.{n}.0.0/16", "198.51.{n}.0/24", '
            f'"2001:db8:{n}::/48"]\nlink_mbps = {speed}\n'
        )
    for name in probes:
        position = "edge" if name[2] == "e" else "handoff"
        text += (
            f'[[probe]]\nname = "{name}"\nsite = "{name[0]}"\nposition = "{position}"\nclock = '
            f'{{ source = "declared", max_error_us = 25 }}\n'
        )
    return text + extra


class World:
    """What each tap sees, and the truth about packets from a to b. Times are seconds from the start."""

    def __init__(self, seconds, seed=1, probes=("a-h", "b-h")):
        self.seconds, self.luck, self.truth = seconds, random.Random(seed), []
        self.taps = {name: [] for name in probes}
        for n, frames in enumerate(self.taps.values()):  # Steady frames of no lane, like BFD.
            hello = (ip(f"172.16.{n}.1"), ip(f"172.16.{n}.2"), 49152, 3784)
            for i in range(50 * (seconds + 4)):
                frames.append((i / 50, udp(hello if i & 1 else (hello[1], hello[0], 49152, 3784), bytes(24), i)))

    def times(self, rate, begin=0.5, end=None):
        while (begin := begin + self.luck.expovariate(rate)) < (end or self.seconds):
            yield begin

    def send(self, when, flow, near, far, delay=0.02, dscp=0):
        """`far` is None for a packet that is lost."""
        when = round(when, 6)
        self.taps["a-h"].append((when, near))
        if far:
            self.taps["b-h"].append((when + delay, far))
        self.truth.append((when, flow, len(near) - 14, delay if far else None, dscp))

    def back(self, when, near, far=None, delay=0.02):
        self.taps["b-h"].append((when, near))
        self.taps["a-h"].append((when + delay, far or near))

    def stream(self, flow, rate, loss=0.0, far_flow=None, begin=0.5, end=None, data=None, delay=0.02, dscp=0):
        for n, when in enumerate(self.times(rate, begin, end), self.luck.randrange(65536)):
            payload = data or self.luck.randbytes(32)
            far = None if self.luck.random() < loss else udp(far_flow or flow, payload, n, dscp, 60)
            self.send(when, flow, udp(flow, payload, n, dscp), far, delay, dscp)

    def records(self, name, start):
        self.taps[name].sort(key=lambda one: one[0])
        for when, data in self.taps[name]:
            micros = round(when * 1e6)
            yield when, struct.pack("<IIII", start + micros // 1000000, micros % 1000000, len(data), len(data)) + data


PCAP = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1)


def sh(*command, check=True):
    command = ["sh", "-ec", command[0]] if len(command) == 1 else list(map(str, command))
    done = subprocess.run(command, capture_output=True, text=True, timeout=150)
    if check and done.returncode:
        raise RuntimeError(f"{command}: {done.stdout[-500:]} {done.stderr[-500:]}")
    return done.stdout


def analyze(world, text, *options):
    with tempfile.TemporaryDirectory(prefix="rates-") as folder:
        Path(folder, "n.toml").write_text(text)
        for name in world.taps:
            Path(folder, name).write_bytes(PCAP + b"".join(record for _, record in world.records(name, T0)))
        captures = [word for name in world.taps for word in ("--capture", f"{name}={folder}/{name}")]
        out = sh(
            SOJOURN,
            "analyze",
            "--config",
            f"{folder}/n.toml",
            *captures,
            "--format",
            "jsonl",
            *(options or ("--rows", "all")),
        )
    return [json.loads(line) for line in out.splitlines()]


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        try:
            if value := condition():
                return value
        except OSError:
            pass
        time.sleep(0.3)
    raise RuntimeError(f"still waiting after {seconds} s")


class Cluster:
    """One etcd member and three collectors on loopback."""

    def __init__(self, folder):
        self.dir, self.children, self.named = folder, [], {}
        self.config, self.secrets = folder / "network.toml", folder / "secrets"
        self.members = [word for n in (1, 2, 3) for word in ("--collector", f"c{n}=127.0.0.1:{7440 + n}")]

    def spawn(self, name, *command, stdin=subprocess.DEVNULL):
        log = open(self.dir / f"{name}.log", "a")
        self.named[name] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, stdin=stdin)
        self.children.append(self.named[name])
        return self.named[name]

    def start(self, text):
        self.config.write_text(text)
        sh(
            SOJOURN,
            "certs",
            "--config",
            self.config,
            "--secrets",
            self.secrets,
            *self.members,
            "--etcd",
            "e1=127.0.0.1:2379",
        )
        self.spawn(
            "e1",
            SOJOURN,
            "etcd",
            "--name",
            "e1",
            "--data-dir",
            self.dir / "e1",
            "--secrets",
            self.secrets,
            "--member",
            "e1=127.0.0.1:2379",
        )
        for n in 1, 2, 3:
            self.spawn(
                f"c{n}",
                SOJOURN,
                "collector",
                "--config",
                self.config,
                "--name",
                f"c{n}",
                "--data-dir",
                self.dir / f"c{n}",
                "--secrets",
                self.secrets,
                "--etcd",
                "127.0.0.1:2379",
                *self.members,
                "--api",
                f"127.0.0.1:{8440 + n}",
            )
        wait_for(lambda: not self.get("paths", start=0, end=1)["unavailable"], 60)

    def probe(self, name, *source):
        return self.spawn(
            name,
            SOJOURN,
            "probe",
            "--config",
            self.config,
            "--name",
            name,
            "--secrets",
            self.secrets,
            "--data-dir",
            self.dir / name,
            *self.members,
            *(source or ("--read", "-")),
            stdin=subprocess.PIPE,
        )

    def apply(self, text):
        self.config.write_text(text)
        return sh(SOJOURN, "apply", "--config", self.config, "--secrets", self.secrets, *self.members)

    def play(self, world, events=()):
        """Feeds each probe its tap as a live stream, and calls each of (time, function). Returns the Unix second of
        time 0."""
        for name in world.taps:
            world.taps[name].sort(key=lambda one: one[0])
        start = int(time.time()) + 2

        def feed(name):
            reader = None
            for when, record in world.records(name, start):
                try:
                    if reader is not self.named[name]:
                        reader = self.named[name]
                        reader.stdin.write(PCAP)
                    if (early := start + when - time.time()) > 0:
                        reader.stdin.flush()
                        time.sleep(early + 0.005)
                    reader.stdin.write(record)
                except BrokenPipeError:
                    pass
            reader.stdin.close()

        for name in world.taps:
            self.probe(name)
        feeders = [threading.Thread(target=feed, args=(name,), daemon=True) for name in world.taps]
        for feeder in feeders:
            feeder.start()
        for when, act in events:
            time.sleep(max(0, start + when - time.time()))
            act()
        for feeder in feeders:
            feeder.join()
        self.settle(start, start + world.seconds)
        return start

    def settle(self, start, end):
        wait_for(lambda: (rows := self.rows("paths", start, end)) and all(row["state"] == "final" for row in rows), 60)

    def get(self, route, **parameters):
        with urllib.request.urlopen(
            f"http://127.0.0.1:8441/api/v1/{route}?{urllib.parse.urlencode(parameters)}", timeout=30
        ) as reply:
            return json.load(reply)

    def rows(self, route, start, end, **parameters):
        rows, parameters = [], {"segment": "wan", "src_site": "a", "dst_site": "b", **parameters}
        while True:
            page = self.get(route, start=int(start), end=int(end), **parameters)
            rows += page["rows"]
            if page["next"] is None:
                return rows
            parameters["cursor"] = page["next"]

    def command(self, name, start, end, *options):
        return sh(
            SOJOURN,
            name,
            "--api",
            "http://127.0.0.1:8441",
            "--start",
            int(start),
            "--end",
            int(end),
            *options,
            check=False,
        )

    def close(self):
        for child in self.children:
            if child.poll() is None:
                child.kill()
        for child in self.children:
            child.wait(30)


def main(case):
    """Runs case(cluster), which returns (whether the promise broke, a line that says what was seen)."""
    if os.environ.get("RIG_INSIDE") != "1":
        os.execvpe(
            "unshare",
            ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv],
            {**os.environ, "RIG_INSIDE": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="rates-")))
    try:
        sh("ip link set lo up")
        broke, line = case(cluster)
        code, line = int(bool(broke)), ("BROKEN: " if broke else "HELD: ") + line
    except Exception as error:
        traceback.print_exc()
        for log in sorted(cluster.dir.glob("*.log")):
            print(log.name, *log.read_text().splitlines()[-3:], sep="\n    ")
        code, line = 2, f"HARNESS FAILED: {error}"
    finally:
        cluster.close()
        shutil.rmtree(cluster.dir, ignore_errors=True)
    print(line)
    sys.exit(code)
