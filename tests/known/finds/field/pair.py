"""Writes two captures of one path whose truth is known, and compares `sojourn analyze` with that truth.

Site a is 10.1.0.0/16 and site b is 10.2.0.0/16. A packet takes 20 to 20.3 ms, and the WAN drops a stated share.
A tap is a function from (true time, frame, is it arriving) to the (stamp, frame) records that its file gets.
"""
import collections, json, os, random, struct, subprocess, sys, tempfile, traceback

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
T0 = 1767225600
DELAY, JITTER = 0.020, 0.0003
MACS = bytes.fromhex("020000000002" "020000000001")
DECLARED = '{ source = "declared", max_error_us = 10 }'
pack = struct.pack


def checksum(data):
    data += b"\0" * (len(data) & 1)
    return 0xFFFF - (int.from_bytes(data, "big") % 0xFFFF or 0xFFFF)


def host(site, n, v6=False):
    return bytes.fromhex("20010db8%04x0000" % site) + pack("!Q", n) if v6 else bytes([10, site, 0, n])


def ip(src, dst, proto, body, ident=0, frag=0x4000):
    if len(src) == 16:
        return MACS + pack("!HIHBB", 0x86DD, 6 << 28, len(body), proto, 64) + src + dst + body
    head = pack("!BBHHHBBH", 0x45, 0, 20 + len(body), ident & 0xFFFF, frag, 64, proto, 0) + src + dst
    return MACS + b"\x08\0" + head[:10] + pack("!H", checksum(head)) + head[12:] + body


def udp(src, dst, sport, dport, data):
    head = pack("!HHH", sport, dport, 8 + len(data))
    return head + pack("!H", checksum(src + dst + pack("!HH", 17, 8 + len(data)) + head + data) or 0xFFFF) + data


def tcp(src, dst, sport, dport, seq, ack, data, flags=0x10):
    head = pack("!HHIIBBH", sport, dport, seq & 0xFFFFFFFF, ack & 0xFFFFFFFF, 0x50, flags, 500)
    return head + pack("!HH", checksum(src + dst + pack("!HH", 6, 20 + len(data)) + head + data), 0) + data


def sound(t, frame, arriving):
    return [(t, frame)]


class Pair:
    def __init__(self, seconds=20, loss=0.01):
        self.seconds, self.loss, self.rng = seconds, loss, random.Random(option("--seed", 1))
        self.seen = {1: [], 2: []}
        self.packets = []
        self.example = self.variation = None

    def times(self, rate):
        t = self.rng.expovariate(rate)
        while t < self.seconds:
            yield t
            t += self.rng.expovariate(rate)

    def send(self, site, t, frame, loss=None):
        """One packet from `site`."""
        lost = self.rng.random() < (self.loss if loss is None else loss)
        self.seen[site].append((t, frame, False))
        if not lost:
            self.seen[3 - site].append((t + DELAY + self.rng.random() * JITTER, frame, True))
        self.packets.append((site, t, lost))
        return lost

    def ordinary(self, rate=1000, size=lambda site, rng: 200, v6=False, flows=40):
        """TCP both ways, `rate` packets a second in each, no two alike."""
        for site in (1, 2):
            for n, t in enumerate(self.times(rate)):
                f = self.rng.randrange(flows)
                src, dst = host(site, 1 + f, v6), host(3 - site, 1 + f, v6)
                ports = (20000 + f, 443) if site == 1 else (443, 20000 + f)
                self.send(
                    site,
                    t,
                    ip(src, dst, 6, tcp(src, dst, *ports, n * 1500, 1, self.rng.randbytes(size(site, self.rng))), n),
                )
        return self

    def write(self, path, site, tap, snap):
        with open(path, "wb") as f:
            f.write(pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, snap, 1))
            for t, frame, arriving in sorted(self.seen[site], key=lambda one: one[0]):
                for stamp, data in tap(t, frame, arriving):
                    s, ns = divmod(round(stamp * 1e9), 10**9)
                    f.write(pack("<IIII", T0 + s, ns, min(snap, len(data)), len(data)) + data[:snap])

    def analyze(self, a=sound, b=sound, clocks=(DECLARED, DECLARED), one_in=1, snap=256):
        """`clocks=None` uses no network file. Returns totals by direction, for the seconds from 1 to 4 before the end."""
        with tempfile.TemporaryDirectory(prefix="sojourn-field-") as folder:
            self.write(f"{folder}/a.pcap", 1, a, snap)
            self.write(f"{folder}/b.pcap", 2, b, snap)
            args = [f"{folder}/a.pcap", f"{folder}/b.pcap"]
            if clocks:
                with open(f"{folder}/net.toml", "w") as f:
                    f.write(f"[sampling]\none_in = {one_in}\n")
                    for n, s in enumerate("ab"):
                        f.write(
                            f'[[site]]\nname = "{s}"\nprefixes = ["10.{n + 1}.0.0/16", "2001:db8:{n + 1}::/48"]\nlink_mbps = 2000\n'
                            f'[[probe]]\nname = "{s}-e1"\nsite = "{s}"\nposition = "edge"\n'
                            + (f"clock = {clocks[n]}\n" if clocks[n] else "")
                        )
                args = [
                    "--config",
                    f"{folder}/net.toml",
                    "--capture",
                    f"a-e1={args[0]}",
                    "--capture",
                    f"b-e1={args[1]}",
                ]
            done = subprocess.run(
                [SOJOURN, "analyze", "--format", "jsonl"] + args, capture_output=True, text=True, timeout=60
            )
            self.status, self.stderr = done.returncode, done.stderr.replace(folder + "/", "").strip()
        if self.status not in (0, 1) or not (done.stdout or self.stderr):
            raise RuntimeError(f"analyze ended with {self.status}: {self.stderr}")
        if self.status and "--control" in sys.argv:
            raise RuntimeError("the control was refused: " + self.stderr)
        self.rows = [r for r in map(json.loads, done.stdout.splitlines()) if r["segment"] == "end_to_end"]
        totals = {s: collections.Counter() for s in "ab"}
        for site, t, lost in self.packets:
            if 1 <= t < self.seconds - 4:
                totals["ab"[site - 1]].update({"true sent": 1, "true lost": int(lost)})
        for r in self.rows:
            c = totals[r["src_site"]]
            if not 1 <= r["time"] - T0 < self.seconds - 4:
                c["lost in other seconds"] += r["lost"]
                continue
            c.update({k: r[k] for k in ("sent", "delivered", "lost", "unknown", "duplicates")})
            c.update(f"because {why['reason']} {why.get('probe')}" for why in r["unknown_because"])
            d, v = r["delay_us"], r["variation_us"]
            if d and d["error_bound"] is not None:
                c["bounded rows"] += 1
                beyond = max(DELAY * 1e6 - d["min"], d["max"] - (DELAY + JITTER) * 1e6) - d["error_bound"]
                if beyond > 1:
                    c["wrong delays"] += 1
                    c["worst us"] = max(c["worst us"], round(beyond))
                    self.example = d
            if v and v["error_bound"] is not None and v["max"] > JITTER * 1e6 + v["error_bound"] + 1:
                c["wrong variations"] += 1
                self.variation = v
        said = [line for line in self.stderr.splitlines() if " is degraded: " not in line or "sooner" in line]
        print(f"  exit {self.status}: " + " / ".join(said)[:700])
        for s, c in totals.items():
            print(f"  from {s}:", {k: v for k, v in c.items() if v})
        return totals


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def script(main):
    """`main(control)` returns (the promise holds, what was seen). `analyze` opens no socket, so it needs no namespace."""
    try:
        holds, seen = main("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("HARNESS FAILED")
        sys.exit(2)
    print(("HOLDS: " if holds else "BUG: ") + seen)
    sys.exit(0 if holds else 1)
