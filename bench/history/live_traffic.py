"""Light live traffic between two sites, through real probes, and how long each of its seconds takes to turn final."""

import json
import struct
import subprocess
import threading
import time
import urllib.request
from typing import Any

# When a packet from s00 to s01 passes each tap, in microseconds.
STAGES = {"s00-e": 0, "s00-h": 100, "s01-h": 10_100, "s01-e": 10_200}
GAP_US = 2000
LONGEST_START_SECONDS = 120


def record(sent_us: int, seen_us: int) -> bytes:
    """One UDP packet in a pcap file of raw IP."""
    packet = struct.pack("!BBHHHBBH8B", 0x45, 0, 36, sent_us // GAP_US % 65536, 0, 64, 17, 0, 10, 0, 0, 1, 10, 1, 0, 1)
    packet += struct.pack("!4HQ", 4000, 4000, 16, 0, sent_us)
    return struct.pack("<4I", *divmod(seen_us, 10**6), len(packet), len(packet)) + packet


class LiveTraffic:
    def __init__(self, cluster: Any) -> None:
        self.api = cluster["collectors"][0]["api"]
        self.probes = {
            probe["name"]: subprocess.Popen(
                [*probe["command"], "--read", "-"], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL
            )
            for probe in cluster["probes"]
            if probe["name"][:-1] in STAGES
        }
        self.began = self.steady_from = int(time.time())
        self.final_at: dict[int, float] = {}
        self.is_steady, self.must_stop = threading.Event(), threading.Event()
        self.threads = [threading.Thread(target=work) for work in (self.feed, self.follow)]

    def __enter__(self) -> "LiveTraffic":
        for thread in self.threads:
            thread.start()
        if not self.is_steady.wait(LONGEST_START_SECONDS):
            self.__exit__()
            raise RuntimeError("no live second turned final in time")
        return self

    def __exit__(self, *_: object) -> None:
        self.must_stop.set()
        for thread in self.threads:
            thread.join()
        for probe in self.probes.values():
            probe.terminate()
            probe.communicate()

    def feed(self) -> None:
        header = struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
        done = time.time_ns() // 1000 // GAP_US * GAP_US
        while not self.must_stop.wait(0.05):
            due = range(done, time.time_ns() // 1000 - max(STAGES.values()), GAP_US)
            for name, probe in self.probes.items():
                assert probe.stdin
                # Each carrier has packets of its own.
                carrier, lag = int(name[-1]), STAGES[name[:-1]]
                probe.stdin.write(header + b"".join(record(sent + carrier, sent + lag) for sent in due))
                probe.stdin.flush()
            header, done = b"", done + len(due) * GAP_US

    def follow(self) -> None:
        cursor = ""
        while not self.must_stop.is_set():
            with urllib.request.urlopen(
                f"{self.api}/api/v1/stream?start={self.began}&from=s00-h1&wait=1&cursor={cursor}"
            ) as reply:
                page = json.load(reply)
            cursor, now = page["next"], time.time()
            for row in page["rows"]:
                self.final_at[row["time"]] = now
                if not self.is_steady.is_set() and row["time"] > self.began + 3 and now - row["time"] < 5:
                    self.steady_from = row["time"]
                    self.is_steady.set()

    def lags(self, busy: list[tuple[float, float]]) -> tuple[list[float], list[float]]:
        """The times to final of the seconds so far: those that waited outside `busy`, and those that waited in it."""
        ended = int(time.time())
        deadline = time.monotonic() + 15
        while ended not in self.final_at and time.monotonic() < deadline:
            time.sleep(0.1)
        final_at = dict(self.final_at)
        lags: tuple[list[float], list[float]] = ([], [])
        for second in range(self.steady_from, ended + 1):
            final = final_at.get(second, float("inf"))
            lags[any(start < final and end > second + 1 for start, end in busy)].append(final - second - 1)
        return lags
