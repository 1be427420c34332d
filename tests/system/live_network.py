"""Three sites whose traffic is streamed to probes in real time, and readers that record all that they are told.

Nothing here comes from the product's emulator, so the two truths check each other.
"""

import contextlib
import functools
import http.client
import itertools
import random
import struct
import subprocess
import threading
import time
from collections import defaultdict

from harness import wait_for
from known_traffic import datagram

SITES = {"north": 1, "ops": 2, "south": 3}
PROBES = [f"{site}-{stage}" for site in SITES for stage in "eh"]
SEGMENTS = {"egress": (0, 1), "wan": (1, 2), "ingress": (2, 3), "end_to_end": (0, 3)}
PER_SECOND = 400
PCAP_HEADER = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)

NETWORK = "[sampling]\none_in = 1\n"
for name, number in SITES.items():
    NETWORK += f'[[site]]\nname = "{name}"\nprefixes = ["10.{number}.0.0/16"]\n'
    for stage, position in (("e", "edge"), ("h", "handoff")):
        NETWORK += f'[[probe]]\nname = "{name}-{stage}"\nsite = "{name}"\nposition = "{position}"\n'
        NETWORK += 'clock = { source = "declared", max_error_us = 10 }\n'


@functools.lru_cache(maxsize=64)
def packets(second, src, dst):
    """Each packet's bytes, and the microsecond at which it passed each of the stages that it reached."""
    chance = random.Random(f"{second} {src} {dst}")
    made = []
    for number in range(PER_SECOND):
        payload = second % 10**6 * 1000 + number
        frame = datagram(f"10.{SITES[src]}.0.{chance.randrange(1, 9)}", f"10.{SITES[dst]}.0.1", 7000, 0)
        hops = [second * 10**6 + chance.randrange(10**6), 50, 20_000 * SITES[src] + chance.randrange(5000), 70]
        reached = chance.choices((1, 2, 3, 4), (1, 4, 1, 394))[0]
        made.append((frame[:-8] + struct.pack("!Q", payload), list(itertools.accumulate(hops))[:reached]))
    return made


def sightings(probe, second):
    site, stage = probe.split("-")
    seen = []
    for peer, sent in itertools.product(SITES.keys() - {site}, (second - 1, second)):
        for src, dst, at in ((site, peer, "eh".index(stage)), (peer, site, 3 - "eh".index(stage))):
            seen += [(times[at], frame) for frame, times in packets(sent, src, dst) if at < len(times)]
    return sorted((stamp, frame) for stamp, frame in seen if stamp // 10**6 == second)


def truth(seconds):
    """For each path row's key, the delays of its packets; None stands for a loss."""
    delays = defaultdict(list)
    for second, (src, dst) in itertools.product(
        range(seconds[0] - 1, seconds[-1] + 1), itertools.permutations(SITES, 2)
    ):
        for (_, times), (segment, (near, far)) in itertools.product(packets(second, src, dst), SEGMENTS.items()):
            if near < len(times) and times[near] // 10**6 in seconds:
                delays[times[near] // 10**6, src, dst, segment].append(
                    times[far] - times[near] if far < len(times) else None
                )
    return delays


def key_of(row):
    return row["time"], row["src_site"], row["dst_site"], row["segment"]


class LiveNetwork:
    def __init__(self, cluster):
        self.cluster = cluster
        self.stopping = threading.Event()
        self.threads = []
        self.history = []
        self.begin = None

    def start(self, options_by_probe):
        for probe in PROBES:
            self.start_probe(probe, **options_by_probe.get(probe, {}))
        wait_for(lambda: all(probe["reported_through"] for probe in self.cluster.get("status")["probes"]))
        self.begin = int(time.time()) + 1
        for collector in range(len(self.cluster.collectors)):
            self.in_background(self.read, collector)
        self.await_final(self.begin)

    def in_background(self, work, *arguments):
        self.threads.append(threading.Thread(target=work, args=arguments, daemon=True))
        self.threads[-1].start()

    def start_probe(self, probe, **options):
        process = self.cluster.run(probe, "--read", "-", stdin=subprocess.PIPE, bufsize=0, **options)
        self.in_background(self.feed, probe, process.stdin)

    def feed(self, probe, pipe):
        with contextlib.suppress(BrokenPipeError), pipe:
            pipe.write(PCAP_HEADER)
            for second in itertools.count(int(time.time())):
                for tick, frames in itertools.groupby(sightings(probe, second), lambda seen: seen[0] // 50_000):
                    if self.stopping.wait((tick + 1) / 20 - time.time()):
                        return
                    for stamp, frame in frames:
                        pipe.write(struct.pack("<IIII", *divmod(stamp, 10**6), len(frame), len(frame)) + frame)

    def read(self, collector):
        while not self.stopping.wait(0.4):
            asked = time.time()
            with contextlib.suppress(OSError, http.client.IncompleteRead):
                answer = self.cluster.get("paths", collector, start=self.begin, end=int(asked))
                self.history.append({"asked": asked, "answered": time.time(), **answer})

    def await_final(self, last, collector=0):
        """Returns every row from the beginning to the second `last`, once all are final."""

        def all_final():
            with contextlib.suppress(OSError):
                rows = self.cluster.rows(collector=collector, start=self.begin, end=last + 1, state="final")
                return len(rows) >= (last + 1 - self.begin) * 24 and rows

        return wait_for(all_final, 120)

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join(40)
