"""A cluster, probes on veth pairs and traffic with a known truth, all in a namespace of its own."""
import collections
import heapq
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
import time
import traceback
import urllib.request

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
CONTROL = "--control" in sys.argv
VERBOSE = "-v" in sys.argv
DECLARED = '{ source = "declared", max_error_us = 50 }'


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def network(one_in=1, clocks=(DECLARED, DECLARED), mbps=2000, more=""):
    text = f"[sampling]\none_in = {one_in}\n"
    for n, site in enumerate("ab"):
        text += (
            f'[[site]]\nname = "{site}"\nprefixes = ["10.{n + 1}.0.0/16", "2001:db8:{n + 1}::/48"]\n'
            f'link_mbps = {mbps}\n[[probe]]\nname = "{site}1"\nsite = "{site}"\nposition = "handoff"\n'
            f"clock = {clocks[n]}\n"
        )
    return text + more


def checksum(data):
    total = int.from_bytes(data + b"\0" * (len(data) & 1), "big") % 0xFFFF
    return 0xFFFF - total


ETHERNET = bytes.fromhex("020000000001020000000002")


def ip(src, dst, proto, body, ident=0, ttl=64, flags=0x4000):
    head = struct.pack(
        "!BBHHHBBH4s4s",
        0x45,
        0,
        20 + len(body),
        ident & 0xFFFF,
        flags,
        ttl,
        proto,
        0,
        socket.inet_aton(src),
        socket.inet_aton(dst),
    )
    return head[:10] + struct.pack("!H", checksum(head)) + head[12:] + body


def pseudo(src, dst, proto, length):
    return socket.inet_aton(src) + socket.inet_aton(dst) + struct.pack("!HH", proto, length)


def udp(src, dst, sport, dport, data, ident=0, check="true"):
    head = struct.pack("!HHH", sport, dport, 8 + len(data))
    front = pseudo(src, dst, 17, 8 + len(data))
    field = {"true": checksum(front + head + b"\0\0" + data), "none": 0, "unfinished": 0xFFFF - checksum(front)}[check]
    return ip(src, dst, 17, head + struct.pack("!H", field) + data, ident)


def frame(packet):
    return (ETHERNET + (b"\x08\x00" if packet[0] >> 4 == 4 else b"\x86\xdd") + packet).ljust(60, b"\0")


def plain(src, dst, port, size=100):
    return lambda n: frame(udp(src, dst, port, port, struct.pack("!Q", n) + random.randbytes(size), n))


class Flow:
    """Frames from make(n), shown to the taps `near` and, `delay` later, `far`. A hook gets the time since the start."""

    def __init__(self, name, make, rate, near, far, delay=0.01, lose=None, begin=0, end=1e9, poisson=False):
        vars(self).update(locals())
        self.sent, self.lost = collections.Counter(), collections.Counter()
        self.delays = collections.defaultdict(list)


class Rig:
    def __init__(self):
        self.dir = tempfile.mkdtemp(prefix="capture-")
        self.children, self.probes, self.ports, self.dark, self.mounts = [], {}, {}, set(), []

    def spawn(self, command, log, **more):
        out = open(f"{self.dir}/{log}.log", "ab")
        more.setdefault("stdout", out)
        self.children.append(subprocess.Popen(command, stderr=out, start_new_session=True, **more))
        return self.children[-1]

    def log(self, name):
        return open(f"{self.dir}/{name}.log", errors="replace").read()

    def up(self, text, collectors=1):
        open(f"{self.dir}/net.toml", "w").write(text)
        up = self.spawn(
            [
                SOJOURN,
                "up",
                "--config",
                f"{self.dir}/net.toml",
                "--dir",
                f"{self.dir}/run",
                "--collectors",
                str(collectors),
            ],
            "up",
        )
        deadline = time.time() + 60
        while not os.path.exists(f"{self.dir}/run/cluster.json"):
            assert up.poll() is None and time.time() < deadline, self.log("up")
            time.sleep(0.1)
        time.sleep(0.1)
        self.cluster = json.load(open(f"{self.dir}/run/cluster.json"))

    def tap(self, name, mtu=1500, more=""):
        """The probe reads NAME, and frames are put into its peer NAME-in."""
        sh(
            f"ip link add name {name} mtu {mtu} {more} type veth peer name {name}-in mtu {mtu} {more} && "
            f"ip link set dev {name} up && ip link set dev {name}-in up"
        )
        self.open_port(name, f"{name}-in")

    def open_port(self, name, device):
        self.ports[name] = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        self.ports[name].setsockopt(socket.SOL_SOCKET, 32, 64 << 20)  # SO_SNDBUFFORCE
        self.ports[name].bind((device, 0))

    def command(self, name):
        return list(next(p for p in self.cluster["probes"] if p["name"] == name)["command"])

    def probe(self, name, *options, **more):
        self.probes[name] = self.spawn(self.command(name) + list(options), name, **more)
        return self.probes[name]

    def await_log(self, name, words, patience=30):
        deadline = time.time() + patience
        while words not in self.log(name):
            assert time.time() < deadline, f"{name} never logged {words!r}: {self.log(name)}"
            time.sleep(0.1)

    def show(self, taps, data):
        for tap in taps:
            if callable(tap):
                tap(data)
            elif tap not in self.dark:
                try:
                    self.ports[tap].send(data)
                except OSError:
                    pass

    def play(self, flows, seconds, events=()):
        """Returns the first second. Events are (time, function) and must be quick."""
        start = self.start = int(time.time()) + 1
        queue, order = [], iter(range(10**12))
        for flow in flows:
            queue.append((start + flow.begin + random.random() / flow.rate, next(order), "send", flow, 1))
        queue += [(start + at, next(order), "event", action, None) for at, action in events]
        heapq.heapify(queue)
        while queue:
            due, _, kind, what, detail = heapq.heappop(queue)
            if (wait := due - time.time()) > 0:
                time.sleep(wait)
            if kind == "event":
                what()
            elif kind == "arrive":
                data, before, after = detail
                early = time.time()
                self.show(what.far, data)
                what.delays[int(before)].append((early - after, time.time() - before))
            else:
                data = what.make(detail)
                before = time.time()
                self.show(what.near, data)
                what.sent[int(before)] += 1
                if what.lose and what.lose(due - start, detail):
                    what.lost[int(before)] += 1
                else:
                    heapq.heappush(
                        queue, (before + what.delay, next(order), "arrive", what, (data, before, time.time()))
                    )
                due += random.expovariate(what.rate) if what.poisson else 1 / what.rate
                if due < start + min(seconds, what.end):
                    heapq.heappush(queue, (due, next(order), "send", what, detail + 1))
        return start

    def blast(self, near, far, site, flow, rate, seconds, burst=8, lose=0):
        """A faster sender, from send.c."""
        if not os.path.exists(f"{self.dir}/send"):
            sh(f"cc -O2 -o {self.dir}/send {os.path.dirname(os.path.abspath(__file__))}/veth_sender.c")
            self.start = int(time.time()) + 1
        words = (f"{self.dir}/send", near, far, site, flow, rate, seconds, burst, lose)
        return self.spawn(list(map(str, words)), f"send-{site}-{flow}")

    def blasted(self, site, flow):
        """Each second's packets: sent, lost and refused."""
        lines = [list(map(int, line.split())) for line in self.log(f"send-{site}-{flow}").splitlines()]
        return collections.defaultdict(lambda: [0, 0, 0], {line[0]: line[1:] for line in lines})

    def later(self, command):
        return lambda: self.spawn(["sh", "-c", command], "commands")

    def get(self, route, collector=0):
        return json.load(
            urllib.request.urlopen(self.cluster["collectors"][collector]["api"] + "/api/v1/" + route, timeout=30)
        )

    def rows(self, begin, end, kind="paths", patience=40, more="&src_site=a", must=True):
        """The `wan` rows, once they are all final."""
        deadline = time.time() + patience
        while True:
            rows = self.get(f"{kind}?segment=wan&start={begin}&end={end}&limit=50000{more}")["rows"]
            if rows and all(r["state"] == "final" for r in rows) and max(r["time"] for r in rows) == end - 1:
                break
            if time.time() > deadline:
                assert not must, f"rows did not turn final: {len(rows)} rows"
                break
            time.sleep(0.5)
        if VERBOSE:
            for r in rows:
                d = r.get("delay_us") or {}
                print(
                    r["time"] - self.start,
                    r["src_site"],
                    (r["flow"] or {}).get("dst_port", ""),
                    r["state"],
                    *(f"{k}={r[k]}" for k in ("one_in", "sent", "delivered", "lost", "unknown", "duplicates")),
                    d.get("min"),
                    d.get("max"),
                    d.get("error_bound"),
                    d.get("basis"),
                    r["unknown_because"],
                )
        return rows

    def close(self):
        for child in reversed(self.children):
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        for part in ("collectors", "etcd"):
            for member in getattr(self, "cluster", {}).get(part, []):
                try:
                    if self.dir.encode() in open(f"/proc/{member['pid']}/cmdline", "rb").read():
                        os.kill(member["pid"], signal.SIGKILL)
                except OSError:
                    pass
        if VERBOSE:
            for name in [*self.probes, "commands"]:
                if os.path.exists(f"{self.dir}/{name}.log"):
                    print(f"--- {name}\n{self.log(name)[-2500:]}")
        time.sleep(0.3)
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(self.dir, ignore_errors=True)


def total(rows):
    return {
        k: sum(r.get(k, 0) for r in rows) for k in ("sent", "delivered", "lost", "unknown", "duplicates", "repeats")
    }


def reasons(rows):
    return sorted(
        {
            json.dumps(why) if not isinstance(why, dict) else f"{why.get('probe')}:{why.get('reason')}"
            for r in rows
            for why in r["unknown_because"]
        }
    )


def main(test):
    """test(rig) returns whether the bug showed, and a line about what it saw."""
    if not os.environ.get("CAPTURE_RIG"):
        os.environ["CAPTURE_RIG"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-B"] + sys.argv)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig = Rig()
    try:
        sh("ip link set lo up && echo 1 > /proc/sys/net/ipv6/conf/default/disable_ipv6")
        shows, line = test(rig)
        code = 1 if shows else 0
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"harness failed: {error!r} {getattr(error, 'stderr', '')}"[:400]
    try:
        rig.close()
    except Exception:
        traceback.print_exc()
    print(line)
    sys.exit(code)
