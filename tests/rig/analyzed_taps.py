"""Made-up captures with a known truth. They go through `sojourn analyze`, or with --cluster through probes and
three collectors."""
import collections
import json
import os
import random
import socket
import struct
import subprocess
import sys
import tempfile
import traceback
from time import sleep

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
T0 = 1767225600
pack = struct.pack


def option(name, default):
    return type(default)(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


CONTROL = "--control" in sys.argv
SEED = option("--seed", 1)


def raw(address):
    return socket.inet_pton(socket.AF_INET6 if ":" in address else socket.AF_INET, address)


def checksum(data):
    return 0xFFFF - (int.from_bytes(data + b"\0" * (len(data) & 1), "big") % 0xFFFF or 0xFFFF)


def summed(message, at=2, pseudo=b""):
    return message[:at] + pack("!H", checksum(pseudo + message) or 0xFFFF) + message[at + 2 :]


def ip(src, dst, proto, body, ident=0, ttl=64, tos=0, frag=0x4000):
    if ":" in src:
        return pack("!IHBB", 6 << 28 | tos << 20, len(body), proto, ttl) + raw(src) + raw(dst) + body
    return (
        summed(
            pack("!BBHHHBBH", 0x45, tos, 20 + len(body), ident & 0xFFFF, frag, ttl, proto, 0) + raw(src) + raw(dst), 10
        )
        + body
    )


def udp(src, dst, sport, dport, data, ident=0, **more):
    pseudo = raw(src) + raw(dst) + pack("!HH", 17, 8 + len(data))
    return ip(src, dst, 17, summed(pack("!HHHH", sport, dport, 8 + len(data), 0) + data, 6, pseudo), ident, **more)


def tcp(src, dst, sport, dport, seq, ack, data=b"", ident=0, flags=0x10, stamps=None, **more):
    options = b"" if stamps is None else b"\1\1\x08\x0a" + pack("!II", *stamps)
    segment = (
        pack("!HHIIBBHHH", sport, dport, seq & 0xFFFFFFFF, ack & 0xFFFFFFFF, 0x50 + 4 * len(options), flags, 500, 0, 0)
        + options
        + data
    )
    return ip(src, dst, 6, summed(segment, 16, raw(src) + raw(dst) + pack("!HH", 6, len(segment))), ident, **more)


def with_router_alert(packet):
    head = b"\x46" + packet[1:2] + pack("!H", len(packet) + 4) + packet[4:10] + b"\0\0" + packet[12:20] + b"\x94\4\0\0"
    return summed(head, 10) + packet[20:]


def igmp2(src, group, joins, ident=0):
    message = summed(pack("!BBH", 0x16 if joins else 0x17, 0, 0) + raw(group))
    return with_router_alert(ip(src, group if joins else "224.0.0.2", 2, message, ident, ttl=1))


def join_prune(src, upstream, group, joins=(), prunes=(), ident=0):
    """Sources are (address, flags): 4 is (S,G), 5 is (S,G,rpt) and 7 is (*,G)."""
    body = (
        b"\x23\0\0\0\1\0"
        + raw(upstream)
        + pack("!BBH", 0, 1, 210)
        + b"\1\0\0\x20"
        + raw(group)
        + pack("!HH", len(joins), len(prunes))
    )
    body += b"".join(bytes([1, 0, flags, 32]) + raw(source) for source, flags in (*joins, *prunes))
    return ip(src, "224.0.0.13", 103, summed(body), ident, ttl=1, tos=0xC0)


def routed(packet, hops):
    if packet[0] >> 4 == 6:
        return packet[:7] + bytes([packet[7] - hops]) + packet[8:]
    return summed(packet[:8] + bytes([packet[8] - hops, packet[9], 0, 0]) + packet[12:20], 10) + packet[20:]


def network(one_in, probes=("a-h", "b-h"), more="", **prefixes):
    """A probe is named SITE-h or SITE-e, then perhaps -CARRIER."""
    text = f"[sampling]\none_in = {json.dumps(one_in or 'auto')}\n"
    for site in sorted({probe[0] for probe in probes}):
        number = ord(site) - 96
        own = [f"10.{number}.0.0/16", f"2001:db8:{number}::/48", *prefixes.get(site, ())]
        text += f'[[site]]\nname = "{site}"\nprefixes = {json.dumps(own)}\nlink_mbps = 2000\n'
    for probe in probes:
        text += (
            f'[[probe]]\nname = "{probe}"\nsite = "{probe[0]}"\nposition = '
            f'"{"edge" if probe[2] == "e" else "handoff"}"\n'
        )
        text += 'clock = { source = "declared", max_error_us = 20 }\n' + (
            f'carrier = "{probe[4:]}"\n' if probe[4:] else ""
        )
    return text + more


MULTICAST = '[[multicast]]\ngroups = ["239.1.0.0/16", "232.1.0.0/16", "ff3e::/32"]\nreceivers = ["b"]\n'


class Taps:
    def __init__(self, seconds, seed=SEED):
        self.seconds, self.random, self.frames = seconds, random.Random(seed), collections.defaultdict(list)

    def see(self, probe, time, packet):
        self.frames[probe].append((time, packet))

    def times(self, rate, start=1, end=None):
        """Evenly spaced with a little jitter, and clear of the captures' ends."""
        end = self.seconds - 4 if end is None else end
        return [start + (n + self.random.uniform(0.1, 0.4)) / rate for n in range(int((end - start) * rate))]

    def delay(self):
        return 0.020 + self.random.uniform(0, 0.0002)

    def carry(self, time, packet, way):
        for step, probe in enumerate(way):
            if step:
                same_site = probe[0] == way[step - 1][0]
                time, packet = time + (0.0001 if same_site else self.delay()), routed(packet, 1 if same_site else 3)
            self.see(probe, time, packet)

    def background(self, way=("a-h", "b-h"), rate=100, port=7000):
        """Unicast both ways, with no loss."""
        for route in (way, way[::-1]):
            src, dst = (f"10.{ord(probe[0]) - 96}.0.9" for probe in (route[0], route[-1]))
            for n, time in enumerate(self.times(rate, 0, self.seconds)):
                self.carry(time, udp(src, dst, port, port, self.random.randbytes(80), n), route)

    def chatter(self):
        """Each tap sees its router's link-local hellos, so that none is ever silent."""
        for probe in list(self.frames):
            for n, time in enumerate(self.times(20, 0, self.seconds)):
                self.see(probe, time, udp("169.254.0.1", "169.254.0.2", 49152, 3784, probe.encode() * 8, n, ttl=255))

    def write(self, folder, snap=65535):
        for probe, frames in self.frames.items():
            with open(f"{folder}/{probe}.pcap", "wb") as file:
                file.write(pack("<IHHiIII", 0xA1B23C4D, 2, 4, 0, 0, snap, 1))
                for time, packet in sorted(frames, key=lambda frame: frame[0]):
                    six = packet[0] >> 4 == 6
                    to = b"\x33\x33" + packet[36:40] if six and packet[24] == 255 else b"\2\0\0\0\0\2"
                    if not six and packet[16] >> 4 == 14:
                        to = b"\1\0\x5e" + bytes([packet[17] & 127]) + packet[18:20]
                    frame = (to + b"\2\0\0\0\0\1" + (b"\x86\xdd" if six else b"\x08\0") + packet).ljust(60, b"\0")
                    seconds, nanos = divmod(round(time * 1e9), 10**9)
                    file.write(pack("<IIII", T0 + seconds, nanos, min(snap, len(frame)), len(frame)) + frame[:snap])

    def analyze(self, config, *options, snap=65535):
        with tempfile.TemporaryDirectory() as folder:
            self.write(folder, snap)
            inputs = [f"{folder}/{probe}.pcap" for probe in sorted(self.frames)]
            if config:
                with open(f"{folder}/network.toml", "w") as file:
                    file.write(config)
                inputs = ["--config", f"{folder}/network.toml"] + [
                    w for p in self.frames for w in ("--capture", f"{p}={folder}/{p}.pcap")
                ]
            if "--cluster" in sys.argv:
                rows, self.warnings = through_cluster(folder, self.seconds)
                return rows
            done = subprocess.run(
                [SOJOURN, "analyze", *inputs, "--format", "jsonl", *(options or ("--rows", "all"))],
                capture_output=True,
                text=True,
                timeout=150,
            )
        if done.returncode:
            raise RuntimeError(done.stderr)
        self.warnings = done.stderr
        return [json.loads(line) for line in done.stdout.splitlines()]


def through_cluster(folder, seconds):
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    started = [
        subprocess.Popen([SOJOURN, "up", "--config", f"{folder}/network.toml", "--dir", f"{folder}/up"], **quiet)
    ]
    try:
        for _ in range(300):
            if not os.path.exists(f"{folder}/up/cluster.json"):
                sleep(0.1)
        with open(f"{folder}/up/cluster.json") as file:
            cluster = json.load(file)
        started += [
            subprocess.Popen(probe["command"] + ["--read", f"{folder}/{probe['name']}.pcap"], **quiet)
            for probe in cluster["probes"]
        ]
        if any(probe.wait(60) for probe in started[1:]):
            raise RuntimeError("a probe failed")
        ask = [
            "--api",
            cluster["collectors"][0]["api"],
            "--start",
            str(T0),
            "--end",
            str(T0 + seconds),
            "--format",
            "jsonl",
        ]
        for _ in range(30):
            sleep(3)
            answers = [
                subprocess.run([SOJOURN, kind, *ask], capture_output=True, text=True) for kind in ("paths", "flows")
            ]
            rows = [json.loads(line) for answer in answers for line in answer.stdout.splitlines()]
            if (
                rows
                and all(row["state"] == "final" for row in rows)
                and not any(answer.returncode for answer in answers)
            ):
                return rows, "".join(answer.stderr for answer in answers)
        raise RuntimeError("the rows did not turn final")
    finally:
        for process in reversed(started):
            process.terminate()
            process.wait()


def total(rows, segment="wan", src_site="a", dst_site=None, when=None, probe=None, **flow):
    """Sums the path rows, or with `flow` the flow rows that fit it. A reason counts the unknown packets of the rows
    that give it."""
    sums = collections.Counter()
    for row in rows:
        if (row["segment"], row["src_site"]) != (segment, src_site) or bool(flow) != bool(row["flow"]):
            continue
        if (
            dst_site not in (None, row["dst_site"])
            or probe not in (None, row["from"])
            or when
            and row["time"] - T0 not in when
        ):
            continue
        if all(row["flow"][key] == value for key, value in flow.items()):
            for key in "sent delivered lost unknown duplicates repeats unseen reordered packets bytes".split():
                sums[key] += row.get(key) or 0
            for reason in {why["reason"] for why in row.get("unknown_because") or ()}:
                sums[reason] += row["unknown"]
    return +sums


def run(main):
    """`main` returns whether the promise held, and what it saw."""
    try:
        if "--inside" not in sys.argv:
            os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv, "--inside"])
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        held, saw = main()
    except Exception:
        traceback.print_exc()
        print("the harness failed")
        sys.exit(2)
    print(("held: " if held else "BUG: ") + saw)
    sys.exit(0 if held else 1)
