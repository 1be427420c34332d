"""Captures with a known truth, written from the interface alone.

It shares nothing with the emulator. Taps hear only what a case sends, so captures are small,
sparse and without background frames unless the case adds them.
"""

import random
import struct
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from frames import ARP, CaptureFormat, Packet, plain

US = 1_000
MS = 1_000_000
S = 1_000_000_000
T0 = 1_700_000_000 * S
DECLARED = '{ source = "declared", max_error_us = 25 }'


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
    declares_drops: bool = False
    format: CaptureFormat = field(default_factory=CaptureFormat)
    frames: list[tuple[int, bytes]] = field(default_factory=list)

    def hear(self, time, frames):
        self.frames += [(time + i * US, frame) for i, frame in enumerate(frames)]

    def records(self):
        """Each record of the capture, with the true time at which it is written."""
        dropped = 0
        for time, frame in sorted(self.frames, key=lambda seen: seen[0]):
            if self.blind(time):
                dropped += self.declares_drops
            else:
                yield time, self.format.record(self.stamp(time), frame, dropped)
                dropped = 0

    def pcap(self):
        return self.format.header() + b"".join(record for _, record in self.records())


@dataclass
class Passage:
    """What truly became of one packet in one segment."""

    entries: dict[str, list[int]]  # When each tap of the near stage had it or a copy
    exits: dict[str, list[int]]  # The same at the far stage. Empty if it was lost.

    def delay_us(self, tap):
        return (min(min(times) for times in self.exits.values()) - self.entries[tap][0]) / US

    def copies(self, *ends):
        return sum(sum(map(len, end.values())) - 1 for end in ends if end)


class World:
    """Sites as {"a": "e1 h1 h2", ...}: e is an edge, h a hand-off. Site n is 10.n.0.0/16."""

    def __init__(self, sites, one_in=1, wait_ms=2000, seed=7):
        self.sites, self.one_in, self.wait_ms = list(sites), one_in, wait_ms
        self.taps = {
            f"{site}-{kind}": Tap(f"{site}-{kind}", site, "edge" if kind[0] == "e" else "handoff")
            for site, kinds in sites.items()
            for kind in kinds.split()
        }
        self.extra_settings = ""
        self.tunnels_are_unrelated = False
        self.random = random.Random(seed)
        self.serial = 0
        self.axis_error = 0  # How far from true time a tap with no declared clock may place a packet
        self.truth = defaultdict(list)  # (src, dst, segment, flow) -> passages

    def stages(self, site):
        """From the LAN outwards."""
        mine = [tap for tap in self.taps.values() if tap.site == site]
        both = [[tap for tap in mine if tap.position == kind] for kind in ("edge", "handoff")]
        return [stage for stage in both if stage]

    def host(self, site, v6=False, number=9):
        n = self.sites.index(site) + 1
        return f"fd00:{n}::{number:x}" if v6 else f"10.{n}.{number // 256}.{number % 256}"

    def packet(self, src, dst, v6=False, **fields):
        """A packet unlike any other, in a flow of its own unless the fields say otherwise."""
        self.serial += 1
        payload = struct.pack("!Q", self.serial) + bytes(self.serial % 3 * 40)
        own = {"src_port": 7000 + self.serial % 50000, "dst_port": 9000, "payload": payload}
        return Packet(self.host(src, v6), self.host(dst, v6), **own | fields)

    def send(self, time, src, dst, packet=None, wan=20 * MS, reach=4, via=0, copies=()):
        """It passes `reach` stages, at tap `via`. A copy is (stage, tap, nanoseconds later)."""
        packet = packet or self.packet(src, dst)
        near, far = self.stages(src), self.stages(dst)[::-1]
        seen = []
        for index, stage in enumerate((near + far)[:reach]):
            tap = stage[via % len(stage)]
            if index:
                time += wan if index == len(near) else self.random.randrange(30 * US, 60 * US)
            packet = tap.rewrite(replace(packet, ttl=packet.ttl - 1))
            sightings = defaultdict(list)
            others = [(stage[other % len(stage)], later) for at, other, later in copies if at == index]
            for hearer, later in [(tap, 0), *others]:
                hearer.hear(time + later, hearer.wire(packet))
                sightings[hearer.name].append(time + later)
            seen.append((time, packet.flow(), dict(sightings)))
        last = len(near + far) - 1
        segments = {"wan": (len(near) - 1, len(near)), "end_to_end": (0, last)}
        segments |= {"egress": (0, 1)} if len(near) == 2 else {}
        segments |= {"ingress": (last - 1, last)} if len(far) == 2 else {}
        for segment, (start, end) in segments.items():
            if start < len(seen):
                entered, flow, entries = seen[start]
                arrived = end < len(seen) and seen[end][0] - entered <= self.wait_ms * MS
                self.truth[src, dst, segment, flow].append(Passage(entries, seen[end][2] if arrived else {}))

    def chatter(self, start, end, gap=50 * MS):
        """ARP frames at every tap, which show that its capture ran."""
        for tap in self.taps.values():
            tap.frames += [(time, ARP) for time in range(start, end + 1, gap)]

    def network(self):
        text = f"[sampling]\none_in = {self.one_in}\n[matching]\nloss_wait_ms = {self.wait_ms}\n"
        text += 'outside_tunnels = "unrelated"\n' * self.tunnels_are_unrelated
        for n, site in enumerate(self.sites, 1):
            text += f'[[site]]\nname = "{site}"\nprefixes = ["10.{n}.0.0/16", "fd00:{n}::/32"]\n'
        for tap in self.taps.values():
            text += f'[[probe]]\nname = "{tap.name}"\nsite = "{tap.site}"\n'
            text += f'position = "{tap.position}"\n' + (tap.clock and f"clock = {tap.clock}\n")
        return text + self.extra_settings

    def write(self, folder):
        """Writes network.toml and PROBE.pcap, and returns the arguments of `analyze`."""
        (folder / "network.toml").write_text(self.network())
        arguments = ["--config", str(folder / "network.toml")]
        for tap in self.taps.values():
            (folder / f"{tap.name}.pcap").write_bytes(tap.pcap())
            arguments += ["--capture", f"{tap.name}={folder / tap.name}.pcap"]
        return arguments
