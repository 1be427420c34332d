"""Captures with a known truth, and a judge of rows, both written from the interface alone.

It shares nothing with the emulator. Taps hear only what a case sends, so captures are small,
sparse and without background frames unless the case adds them.
"""

import ipaddress
import math
import random
import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

US = 1_000
MS = 1_000_000
S = 1_000_000_000
T0 = 1_700_000_000 * S
DECLARED = '{ source = "declared", max_error_us = 25 }'

Row = dict[str, Any]


@dataclass(frozen=True)
class Packet:
    src: str
    dst: str
    proto: int = 17
    src_port: int = 0
    dst_port: int = 0
    payload: bytes = b""
    seq: int = 0
    ack: int = 0
    ip_id: int = 0
    dscp: int = 0
    ecn: int = 0
    ttl: int = 64

    def flow(self) -> tuple[Any, ...]:
        return self.src, self.dst, self.proto, self.src_port, self.dst_port, self.dscp


def checksum(data: bytes) -> int:
    return 0xFFFF - (int.from_bytes(data + b"\0" * (len(data) % 2), "big") % 0xFFFF or 0xFFFF)


def addresses(p: Packet) -> bytes:
    return ipaddress.ip_address(p.src).packed + ipaddress.ip_address(p.dst).packed


def transport(p: Packet) -> bytes:
    if p.proto == 17:
        head, at = struct.pack("!4H", p.src_port, p.dst_port, 8 + len(p.payload), 0), 6
    elif p.proto == 6:
        head = struct.pack("!2H2I4H", p.src_port, p.dst_port, p.seq, p.ack, 0x5010, 512, 0, 0)
        at = 16
    else:
        return p.payload
    whole = head + p.payload
    total = checksum(addresses(p) + struct.pack("!2H", p.proto, len(whole)) + whole) or 0xFFFF
    return whole[:at] + struct.pack("!H", total) + whole[at + 2 :]


def ip(p: Packet, body: bytes | None = None, fragment: int = 0) -> bytes:
    body = transport(p) if body is None else body
    tos = p.dscp << 2 | p.ecn
    if ":" in p.src:
        first = 6 << 28 | tos << 20 | p.ttl * 77
        return struct.pack("!IH2B", first, len(body), p.proto, p.ttl) + addresses(p) + body
    head = struct.pack("!2B3H2B", 0x45, tos, 20 + len(body), p.ip_id, fragment, p.ttl, p.proto)
    return head + struct.pack("!H", checksum(head + addresses(p))) + addresses(p) + body


def ethernet(datagram: bytes, tags: bytes = b"") -> bytes:
    kind = b"\x86\xdd" if datagram[0] >> 4 == 6 else b"\x08\x00"
    return (b"\x02aaaaa\x02bbbbb" + tags + kind + datagram).ljust(60, b"\xee")


def plain(p: Packet) -> list[bytes]:
    return [ethernet(ip(p))]


@dataclass
class Tap:
    name: str
    site: str
    position: str
    clock: str = DECLARED
    stamp: Callable[[int], int] = lambda time: time
    wire: Callable[[Packet], list[bytes]] = plain
    rewrite: Callable[[Packet], Packet] = lambda packet: packet
    blind: Callable[[int], bool] = lambda _: False
    frames: list[tuple[int, bytes]] = field(default_factory=list)

    def hear(self, time: int, frames: Iterable[bytes]) -> None:
        if not self.blind(time):
            self.frames += [(time + i * US, frame) for i, frame in enumerate(frames)]

    def record(self, time: int, frame: bytes) -> bytes:
        return struct.pack("<4I", *divmod(self.stamp(time), S), len(frame), len(frame)) + frame

    def pcap(self) -> bytes:
        head = struct.pack("<I2H4I", 0xA1B23C4D, 2, 4, 0, 0, 65535, 1)
        ordered = sorted(self.frames, key=lambda seen: seen[0])
        return head + b"".join(self.record(*seen) for seen in ordered)


@dataclass
class Fate:
    """What truly became of the packets of one row."""

    sent: int = 0
    lost: int = 0
    duplicates: int = 0
    delays: list[float] = field(default_factory=list)
    to: set[str] = field(default_factory=set)


@dataclass
class Verdict:
    wrong: list[str] = field(default_factory=list)
    totals: Counter[str] = field(default_factory=Counter)
    reasons: Counter[str] = field(default_factory=Counter)


class World:
    """Sites as {"a": "e1 h1 h2", ...}: e is an edge, h a hand-off. Site n is 10.n.0.0/16."""

    def __init__(self, sites: dict[str, str], one_in: int = 1, wait_ms: int = 2000) -> None:
        self.sites, self.one_in, self.wait_ms = list(sites), one_in, wait_ms
        self.taps = {
            f"{site}-{kind}": Tap(f"{site}-{kind}", site, "edge" if kind[0] == "e" else "handoff")
            for site, kinds in sites.items()
            for kind in kinds.split()
        }
        self.extra_settings = ""
        self.random = random.Random(7)
        self.serial = 0
        self.truth: dict[tuple[Any, ...], Fate] = defaultdict(Fate)

    def stages(self, site: str) -> list[list[Tap]]:
        """From the LAN outwards."""
        mine = [tap for tap in self.taps.values() if tap.site == site]
        both = [[tap for tap in mine if tap.position == kind] for kind in ("edge", "handoff")]
        return [stage for stage in both if stage]

    def packet(self, src: str, dst: str, v6: bool = False, **fields: Any) -> Packet:
        """A packet unlike any other, in a flow of its own unless the fields say otherwise."""
        self.serial += 1
        form = "fd00:{}::9" if v6 else "10.{}.0.9"
        ends = [form.format(self.sites.index(site) + 1) for site in (src, dst)]
        payload = struct.pack("!Q", self.serial) + bytes(self.serial % 3 * 40)
        own = Packet(*ends, src_port=7000 + self.serial % 50000, dst_port=9000, payload=payload)
        return replace(own, **fields)

    def send(
        self,
        time: int,
        src: str,
        dst: str,
        packet: Packet | None = None,
        wan: int = 20 * MS,
        reach: int = 4,
        via: int = 0,
        copies: Sequence[tuple[int, int, int]] = (),
    ) -> None:
        """It passes `reach` stages, at tap `via`. A copy is (stage, tap, nanoseconds later)."""
        packet = packet or self.packet(src, dst)
        near, far = self.stages(src), self.stages(dst)[::-1]
        stages = near + far
        seen: list[tuple[Tap, int, Packet]] = []
        extra: Counter[int] = Counter()
        for index, stage in enumerate(stages[:reach]):
            tap = stage[via % len(stage)]
            if index:
                time += wan if index == len(near) else self.random.randrange(30 * US, 60 * US)
            packet = tap.rewrite(replace(packet, ttl=packet.ttl - 1))
            tap.hear(time, tap.wire(packet))
            seen.append((tap, time, packet))
            for _, other, later in (copy for copy in copies if copy[0] == index):
                stage[other].hear(time + later, stage[other].wire(packet))
                extra[index] += 1
        last = len(stages) - 1
        segments = {"wan": (len(near) - 1, len(near)), "end_to_end": (0, last)}
        segments |= {"egress": (0, 1)} if len(near) == 2 else {}
        segments |= {"ingress": (last - 1, last)} if len(far) == 2 else {}
        for segment, (start, end) in segments.items():
            if start >= len(seen):
                continue
            tap, entered, as_seen = seen[start]
            second = (tap.stamp(entered) if "declared" in tap.clock else entered) // S
            for flow in (None, as_seen.flow()):
                fate = self.truth[second, src, dst, segment, tap.name, flow]
                fate.sent += 1
                fate.duplicates += extra[start] + extra[end]
                if end < len(seen) and seen[end][1] - entered <= self.wait_ms * MS:
                    fate.delays.append((seen[end][1] - entered) / US)
                    fate.to.add(seen[end][0].name)
                    fate.to |= {stages[end][copy[1]].name for copy in copies if copy[0] == end}
                else:
                    fate.lost += 1

    def chatter(self, start: int, end: int, gap: int = 50 * MS) -> None:
        """ARP frames at every tap, which show that its capture ran."""
        for tap in self.taps.values():
            for time in range(start, end + 1, gap):
                tap.hear(time, [b"\xff" * 6 + b"\x02ccccc\x08\x06" + bytes(46)])

    def write(self, folder: Path) -> list[str]:
        """Writes network.toml and PROBE.pcap, and returns the arguments of `analyze`."""
        text = f"[sampling]\none_in = {self.one_in}\n[matching]\nloss_wait_ms = {self.wait_ms}\n"
        for n, site in enumerate(self.sites, 1):
            text += f'[[site]]\nname = "{site}"\nprefixes = ["10.{n}.0.0/16", "fd00:{n}::/32"]\n'
        arguments = ["--config", str(folder / "network.toml")]
        for tap in self.taps.values():
            text += f'[[probe]]\nname = "{tap.name}"\nsite = "{tap.site}"\n'
            text += f'position = "{tap.position}"\n' + (tap.clock and f"clock = {tap.clock}\n")
            (folder / f"{tap.name}.pcap").write_bytes(tap.pcap())
            arguments += ["--capture", f"{tap.name}={folder / tap.name}.pcap"]
        (folder / "network.toml").write_text(text + self.extra_settings)
        return arguments


def key_of(row: Row) -> tuple[Any, ...]:
    names = ("src", "dst", "proto", "src_port", "dst_port", "dscp")
    flow = row["flow"] and tuple(row["flow"][name] for name in names)
    return row["time"], row["src_site"], row["dst_site"], row["segment"], row["from"], flow


def figures(values: list[float]) -> dict[str, float]:
    ranked = sorted(values)
    p50, p99 = (ranked[math.ceil(len(ranked) * share / 100) - 1] for share in (50, 99))
    mean = sum(ranked) / len(ranked)
    return {"min": ranked[0], "mean": mean, "p50": p50, "p99": p99, "max": ranked[-1]}


def delay_faults(row: Row, fate: Fate) -> Iterable[str]:
    delay, variation = row["delay_us"], row["variation_us"]
    if (delay is None) != (variation is None):
        yield "delay and variation are not null together"
    if delay is None or variation is None or not fate.delays:
        return
    bound, true = delay["error_bound"], figures(fate.delays)
    if not 0 < delay["count"] <= row["delivered"]:
        yield "count"
    if delay["degraded"] != (bound is None or bound > 200):
        yield "degraded"
    whole = delay["count"] == len(fate.delays)
    for name, value in true.items():
        low, high = (value, value) if whole else (true["min"], true["max"])
        if (bound is None) != (delay[name] is None):
            yield f"{name} and its bound are not null together"
        elif bound is not None and not low - bound - 1e-6 <= delay[name] <= high + bound + 1e-6:
            yield f"{name} is truly {low} to {high}"
    for name in ("p50", "p99") if whole else ():
        if abs(variation[name] - (true[name] - true["min"])) > variation["error_bound"] + 1e-6:
            yield f"variation {name} is truly {true[name] - true['min']}"


def count_faults(row: Row, fate: Fate) -> Iterable[str]:
    if row["state"] != "final" or row["pending"] or row["waiting_for"]:
        yield "not final"
    if row["sent"] != row["delivered"] + row["lost"] + row["unknown"]:
        yield "does not add up"
    if row["unknown"] and not row["unknown_because"]:
        yield "unknown without a reason"
    if row["lost"] > fate.lost:
        yield f"false loss: truly {fate.lost}"
    if row["delivered"] > fate.sent - fate.lost:
        yield f"false delivery: truly {fate.sent - fate.lost}"
    if row["unknown_because"]:
        return
    if row["sent"] > fate.sent or (row["one_in"] == 1 and row["sent"] != fate.sent):
        yield f"sent is truly {fate.sent}"
    if row["sent"] == fate.sent and row["duplicates"] != fate.duplicates:
        yield f"duplicates are truly {fate.duplicates}"
    exits = set(row["to"])
    if row["sent"] == fate.sent and not (exits <= fate.to and (exits or not row["delay_us"])):
        yield f"to is truly {fate.to}"


def judge(world: World, rows: list[Row]) -> Verdict:
    verdict = Verdict()
    by_key = {key_of(row): row for row in rows}
    if len(by_key) != len(rows):
        verdict.wrong.append("two rows share a key")
    for key, row in by_key.items():
        fate = world.truth.get(key, Fate())
        faults = [*count_faults(row, fate), *delay_faults(row, fate)]
        verdict.wrong += [f"{fault}: {row}" for fault in faults]
        if row["flow"] is None:
            delay = row["delay_us"] or {"count": 0, "degraded": False}
            verdict.totals.update({n: row[n] for n in ("sent", "lost", "unknown", "duplicates")})
            verdict.totals["untimed"] += row["delivered"] - delay["count"]
            verdict.totals["degraded"] += delay["degraded"]
            verdict.totals["doubted"] += bool(row["unknown_because"])
            verdict.reasons.update(f"{r['reason']} {r['probe']}" for r in row["unknown_because"])
    for key, fate in world.truth.items() if world.one_in == 1 else ():
        path = by_key.get((*key[:5], None))
        if key not in by_key and not (path and path["unknown_because"]):
            verdict.wrong.append(f"no row for {key}")
        verdict.totals["truly_lost"] += fate.lost if key[5] is None else 0
    return verdict
