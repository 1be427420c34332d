"""A small model of a routed WAN. It writes one capture for each tap, and replays them through real probes and
collectors."""
import collections
import csv
import io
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

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
CONTROL = "--control" in sys.argv
T0 = int(time.time()) // 3600 * 3600 - 7200 + 600


def checksum(data):
    data += b"\0" * (len(data) % 2)
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return ~total & 0xFFFF


def raw(address):
    return socket.inet_pton(socket.AF_INET6 if ":" in address else socket.AF_INET, address)


def frame(src, dst, proto, body, ttl, ident=0, alert=False, frag=0x4000):
    s, d = raw(src), raw(dst)
    if len(s) == 16:
        if alert:
            body, proto = bytes([proto, 0, 5, 2, 0, 0, 1, 0]) + body, 0
        mac = b"\x33\x33" + d[12:] if d[0] == 255 else b"\2\0\0\0\0\2"
        return mac + b"\2\0\0\0\0\1\x86\xdd" + struct.pack("!IHBB", 6 << 28, len(body), proto, ttl) + s + d + body
    options = b"\x94\4\0\0" if alert else b""
    head = (
        struct.pack("!BBHHHBBH", 0x45 + alert, 0, 20 + len(options) + len(body), ident & 0xFFFF, frag, ttl, proto, 0)
        + s
        + d
        + options
    )
    mac = b"\1\0\x5e" + bytes([d[1] & 127]) + d[2:] if d[0] >> 4 == 14 else b"\2\0\0\0\0\2"
    return mac + b"\2\0\0\0\0\1\x08\0" + head[:10] + struct.pack("!H", checksum(head)) + head[12:] + body


def summed(src, dst, proto, body, at):
    pseudo = raw(src) + raw(dst) + struct.pack("!HH", proto, len(body)) if ":" in src or proto == 17 else b""
    return body[:at] + struct.pack("!H", checksum(pseudo + body) or 0xFFFF) + body[at + 2 :]


def udp(src, dst, sport, dport, data):
    return summed(src, dst, 17, struct.pack("!HHHH", sport, dport, 8 + len(data), 0) + data, 6)


def membership(host, group, join):
    """An IGMPv3 or MLDv2 report, as Linux sends it."""
    record = struct.pack("!BBH", 4 if join else 3, 0, 0) + raw(group)
    if ":" in group:
        return frame(
            host,
            "ff02::16",
            58,
            summed(host, "ff02::16", 58, struct.pack("!BBHHH", 143, 0, 0, 0, 1) + record, 2),
            1,
            alert=True,
        )
    return frame(
        host,
        "224.0.0.22",
        2,
        summed(host, "224.0.0.22", 2, struct.pack("!BBHHH", 0x22, 0, 0, 0, 1) + record, 2),
        1,
        alert=True,
    )


def pim(router, upstream, group, source, join):
    """A PIM (S,G) join or prune, addressed to the neighbour `upstream`."""
    family, bits, to = (2, 128, "ff02::d") if ":" in group else (1, 32, "224.0.0.13")
    body = (
        bytes([0x23, 0, 0, 0, family, 0])
        + raw(upstream)
        + struct.pack("!BBH", 0, 1, 210)
        + bytes([family, 0, 0, bits])
        + raw(group)
        + struct.pack("!HH", join, not join)
        + bytes([family, 0, 4, bits])
        + raw(source)
    )
    return frame(router, to, 103, summed(router, to, 103, body, 2), 1)


class Wan:
    """`sites` maps a name to its `via`. Site number N, from 1, has 10.N.0.0/16. A probe is SITE-edge, or
    SITE-CARRIER[DIGIT][:CIRCUIT]."""

    def __init__(self, sites, probes, more="", seconds=60, one_in=1, link_mbps=2000):
        self.dir, self.seconds, self.children = tempfile.mkdtemp(prefix="hubs-"), seconds, []
        self.frames, self.random, self.flows = {}, random.Random(1), 0
        LIVE.append(self)
        text = f"[sampling]\none_in = {json.dumps(one_in)}\n[retention]\ndisk_cap_gib = 1\n"
        for n, (name, via) in enumerate(sites.items(), 1):
            text += (
                f'[[site]]\nname = "{name}"\nprefixes = ["10.{n}.0.0/16", "2001:db8:{n}::/48"]\nlink_mbps '
                f"= {link_mbps}\n"
            )
            text += f"via = {json.dumps(via)}\n" if via else ""
        for n, probe in enumerate(probes.split()):
            name, _, circuit = probe.partition(":")
            site, kind = name.split("-")
            text += (
                f'[[probe]]\nname = "{name}"\nsite = "{site}"\nclock = {{ source = "declared", max_error_us = 25 }}\n'
            )
            text += (
                'position = "edge"\n'
                if kind.startswith("edge")
                else f'position = "handoff"\ncarrier = "{kind.rstrip("0123456789").title()}"\n'
            )
            text += f'circuit = "{circuit}"\n' if circuit else ""
            self.frames[name] = []
            # Steady frames: BFD at a hand-off, and a host's keepalive to its router at an edge.
            own = list(sites).index(site) + 1
            a, b = (f"10.{own}.0.2", f"10.{own}.0.1") if kind.startswith("edge") else (f"172.31.{n}.1", f"172.31.{n}.2")
            for k in range(-100, (seconds + 6) * 20):
                a, b = b, a
                self.see(name, k / 20 + n / 1000, frame(a, b, 17, udp(a, b, 49152, 3784, bytes(24)), 255, k))
        self.config = f"{self.dir}/network.toml"
        open(self.config, "w").write(text + more)

    def see(self, probe, t, data):
        self.frames[probe].append((t, data))

    def flow(self, src, dst, pps, way, start=0, end=None, port=5000):
        """`way(t)` lists the sightings of the packet sent at t: (probe, ms since t, routers passed). Returns each
        probe's count."""
        self.flows += 1
        counts = collections.Counter()
        ident, t = self.random.randrange(65536), start + self.random.random() / pps
        while t < (end or self.seconds):
            ident += 1
            body = udp(src, dst, 20000 + self.flows, port, struct.pack("!Qd", ident, t) + self.random.randbytes(48))
            for probe, ms, hops in way(t):
                self.see(probe, t + ms / 1000, frame(src, dst, 17, body, 64 - hops, ident))
                counts[probe] += 1
            t += self.random.uniform(0.5, 1.5) / pps
        return counts

    def chain(self, probes, ms=0, hops=0):
        """Sightings along probes in order: 0.1 ms and one router inside a site, 10 ms between sites."""
        out, last = [], None
        for probe in probes.split():
            site = probe.split("-")[0]
            if last == site:
                ms, hops = ms + self.random.uniform(0.08, 0.12), hops + 1
            elif last:
                ms += self.random.uniform(10, 10.3)
            out.append((probe, ms, hops))
            last = site
        return out

    def tree(self, *branches):
        """Sightings of a packet that routers copy. Branches share the sightings of their common beginning."""
        seen = {}
        for probes in map(str.split, branches):
            known = sum(tuple(probes[: n + 1]) in seen for n in range(len(probes)))
            rest = (
                self.chain(" ".join(probes[known - 1 :]), *seen[tuple(probes[:known])][1:])[1:]
                if known
                else self.chain(" ".join(probes))
            )
            seen.update({tuple(probes[: known + n + 1]): one for n, one in enumerate(rest)})
        return list(seen.values())

    def both_ways(self, a, b, pps, probes, cut=lambda t, seen: seen):
        self.flow(a, b, pps, lambda t: cut(t, self.chain(probes)))
        self.flow(b, a, pps, lambda t: cut(t, self.chain(back(probes))))

    def write(self):
        for name, frames in self.frames.items():
            with open(f"{self.dir}/{name}.pcap", "wb") as out:
                out.write(struct.pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, 65535, 1))
                for t, data in sorted(frames, key=lambda one: one[0]):
                    out.write(
                        struct.pack("<IIII", *divmod(T0 * 10**9 + round(t * 1e9), 10**9), len(data), len(data))
                        + data
                    )

    def analyze(self, *more):
        self.write()
        args = [a for name in self.frames for a in ("--capture", f"{name}={self.dir}/{name}.pcap")]
        done = subprocess.run(
            [SOJOURN, "analyze", "--config", self.config, "--format", "jsonl", *args, *more],
            stdout=subprocess.PIPE,
            text=True,
            check=True,
        )
        return [json.loads(line) for line in done.stdout.splitlines()]

    def spawn(self, name, *args):
        self.children.append(
            subprocess.Popen(args, stdout=open(f"{self.dir}/{name}.log", "a"), stderr=subprocess.STDOUT)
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

    def probe(self, name, *source):
        return self.spawn(name, *next(p["command"] for p in self.cluster["probes"] if p["name"] == name), *source)

    def replay(self, quiet=1):
        """Three collectors and a probe for each capture. Returns the path rows once all are final."""
        self.write()
        self.up()
        for probe in [self.probe(name, "--read", f"{self.dir}/{name}.pcap") for name in self.frames]:
            if probe.wait(120) != 0:
                raise RuntimeError("a probe failed")
        for _ in range(60):
            rows = self.lines("paths", "--format", "jsonl", check=False)
            if (
                rows
                and all(r["state"] == "final" for r in rows)
                and max(r["time"] for r in rows) >= T0 + self.seconds - quiet
            ):
                time.sleep(2)
                return self.lines("paths", "--format", "jsonl")
            time.sleep(1)
        raise RuntimeError("rows are not final")

    def sj(self, *args, check=True):
        done = subprocess.run(
            [SOJOURN, *map(str, args), "--dir", f"{self.dir}/up"], capture_output=True, text=True, timeout=60
        )
        if done.returncode and check:
            raise RuntimeError(done.stderr)
        return "" if done.returncode else done.stdout

    def period(self):
        return "--start", T0, "--end", T0 + self.seconds

    def lines(self, *args, check=True):
        return [json.loads(line) for line in self.sj(*args, *self.period(), check=check).splitlines()]

    def incidents(self, *args):
        return self.lines("incidents", "--format", "jsonl", *args)

    def report(self, *args):
        return list(csv.DictReader(io.StringIO(self.sj("report", *self.period(), *args))))

    def close(self):
        for child in reversed(self.children):
            child.terminate()
        for child in self.children:
            try:
                child.wait(15)
            except subprocess.TimeoutExpired:
                child.kill()
        shutil.rmtree(self.dir, ignore_errors=True)


LIVE = []


def back(probes):
    return " ".join(reversed(probes.split()))


def first(n, probes):
    return " ".join(probes.split()[:n])


def multicast(*receivers):
    return f'[[multicast]]\ngroups = ["239.1.0.0/16", "ff3e::/32"]\nreceivers = {json.dumps(receivers)}\n'


def contracts(*carriers):
    return "".join(
        f'[[sla]]\ncarrier = "{c}"\nmax_loss_percent = 0.5\nmin_availability_percent = 99.9\n' for c in carriers
    )


def cut_between(one, other, start, end):
    """For `both_ways`: drops all that goes from one of the probes straight to the other."""

    def cut(t, seen):
        steps = [n for n in range(len(seen) - 1) if {seen[n][0], seen[n + 1][0]} == {one, other}]
        return seen[: steps[0] + 1] if steps and start < t < end else seen

    return cut


def total(rows, start=0, end=10**9, **fields):
    out = collections.Counter()
    for row in rows:
        if start <= row["time"] - T0 < end and all(row.get(k.rstrip("_")) == v for k, v in fields.items()):
            out.update(
                {
                    k: row.get(k) or 0
                    for k in ("sent", "delivered", "lost", "unknown", "duplicates", "repeats", "unseen")
                }
            )
            out.update(
                {
                    "why " + (w["reason"] if isinstance(w, dict) else w): row["unknown"]
                    for w in row.get("unknown_because") or []
                }
            )
    return out


def show(rows, everything=False):
    for key in sorted({(r["src_site"], r["dst_site"], r["segment"], r["from"]) for r in rows}):
        own = [r for r in rows if (r["src_site"], r["dst_site"], r["segment"], r["from"]) == key]
        t = +total(own)
        bad = [r["time"] - T0 for r in own if r["sent"] != r["delivered"]]
        if everything or set(t) - {"sent", "delivered"}:
            print(
                " ",
                *key,
                sorted({"+".join([r.get("carrier") or ""] + (r.get("other_carriers") or [])) for r in own}),
                dict(t),
                f"seconds {min(bad)}..{max(bad)}" if bad else "",
            )


def show_incidents(incidents):
    for i in incidents:
        print(
            f"  incident {i['start'] - T0}..{i['end'] - T0} {i['kind']} {i['segment']} carrier={i['carrier']} "
            f"lost={i['lost']}: {i['summary']}"
        )


def show_report(lines):
    for entry in lines:
        print(
            "  line",
            *(
                f"{k}={entry[k]}" if k not in ("src_site", "dst_site") else entry[k]
                for k in "src_site dst_site carrier other_carriers from sent lost unknown "
                "availability_low_percent availability_high_percent outcome".split()
                if entry.get(k)
            ),
        )


def main(body):
    """Runs `body` in a network namespace of its own. It returns (whether the bug shows, the last line)."""
    if not os.environ.get("HUBS_INSIDE"):
        if subprocess.run(["unshare", "-n", "true"]).returncode:
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], {**os.environ, "HUBS_INSIDE": "1"})
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        shows, line = body()
        code = int(bool(shows))
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"the harness failed: {error!r}"
    for wan in LIVE:
        wan.close()
    print(("BUG: " if code == 1 else "ok: " if code == 0 else "") + line)
    sys.exit(code)
