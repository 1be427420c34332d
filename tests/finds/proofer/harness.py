"""A local cluster, seen only through its commands, cluster.json and the HTTP API."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOJOURN = os.environ.get("SOJOURN", str(ROOT / "build" / "bin" / "sojourn"))


class HarnessError(Exception):
    """No AssertionError, which a test of an open bug is expected to raise."""


def sojourn(*arguments, check=True, timeout=120, **options):
    done = subprocess.run([SOJOURN, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options)
    if check and done.returncode != 0:
        raise HarnessError(done.stderr)
    return done


def wait_for(condition, seconds=60):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() >= deadline:
            raise HarnessError(f"still false after {seconds} s")
        time.sleep(0.05)
    return value


@contextlib.contextmanager
def kept_only_on_failure(folder, session):
    """Each etcd member reserves 128 MB, so a whole run would leave many gigabytes."""
    failures = session.testsfailed
    yield
    if session.testsfailed == failures:
        shutil.rmtree(folder, ignore_errors=True)


class Cluster:
    def __init__(self, folder, network, collectors, zones=None):
        self.dir = folder / "cluster"
        self.config = folder / "network.toml"
        self.config.write_text(network)
        self.size = collectors
        self.zones = zones
        self.started = []
        self.markers = []

    def start(self):
        cluster_file = self.dir / "cluster.json"
        cluster_file.unlink(missing_ok=True)
        size = ["--collectors", self.size, *(["--zones", self.zones] if self.zones else [])]
        self.up = self.spawn([SOJOURN, "up", "--config", self.config, "--dir", self.dir, *size])
        wait_for(lambda: cluster_file.exists() or self.up.poll() is not None, 120)
        if self.up.poll() is not None:
            raise HarnessError("up failed")
        described = json.loads(cluster_file.read_text())
        self.collectors, self.etcd, self.probes = described["collectors"], described["etcd"], described["probes"]

    def stop(self):
        while self.started:
            process = self.started.pop()
            process.terminate()
            process.send_signal(signal.SIGCONT)
            process.wait(60)
        while self.markers:
            self.markers.pop().close()

    def stop_and_keep_ports(self):
        """Marks the ports as `up` does, or another test's `up` might take them before they are used again."""
        self.stop()
        first, collectors = map(int, (self.dir / "ports").read_text().split()[:2])
        for port in range(first, first + 4 * collectors):
            self.markers.append(socket.socket(type=socket.SOCK_DGRAM))
            self.markers[-1].bind(("127.0.0.1", port))

    def spawn(self, command, **options):
        """Starts a process that is stopped with the cluster."""
        self.started.append(subprocess.Popen(list(map(str, command)), **options))
        return self.started[-1]

    def process(self, name):
        return next(entry for entry in self.collectors + self.etcd + self.probes if entry["name"] == name)

    def run(self, name, *arguments, prefix=(), **options):
        """Starts a probe, or a collector or etcd member again."""
        entry = self.process(name)
        process = self.spawn([*prefix, *entry["command"], *arguments], **options)
        entry["pid"] = process.pid
        return process

    def signal(self, name, number):
        os.kill(self.process(name)["pid"], number)

    def get(self, route, collector=0, **parameters):
        url = f"{self.collectors[collector]['api']}/api/v1/{route}?{urllib.parse.urlencode(parameters)}"
        with urllib.request.urlopen(url, timeout=30) as reply:
            return json.load(reply)

    def rows(self, route="paths", collector=0, **parameters):
        """Every page of an answer, by default over all time."""
        parameters = {"start": 0, "end": 2**32 - 1, **parameters}
        rows = []
        while True:
            page = self.get(route, collector, **parameters)
            rows += page["rows"]
            if page["next"] is None:
                return rows
            parameters["cursor"] = page["next"]
