"""A cluster on this machine that emulated probes feed: from captures of the past, and live."""

import json
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

ABSENT = "north-h1"
Process = subprocess.Popen[bytes]


class Trial:
    """`sojourn` is the binary that starts whatever comes next, and `load` has options of `sojourn emulate`."""

    def __init__(self, sojourn: str, load: list[str], folder: Path, stack: ExitStack) -> None:
        self.sojourn, self.load, self.folder, self.stack = sojourn, load, folder, stack
        self.network = folder / "network.toml"
        self.secrets = f"--secrets={folder / 'secrets'}"
        with self.network.open("w") as file:
            self.emulate("network", stdout=file).wait()
        self.bring_up()

    def bring_up(self) -> None:
        description = self.folder / "cluster.json"
        description.unlink(missing_ok=True)
        self.up = self.start("up", f"--config={self.network}", f"--dir={self.folder}", stdout=subprocess.DEVNULL)
        while not description.exists():
            if self.up.poll() is not None:
                sys.exit("the cluster did not start")
            time.sleep(0.1)
        cluster = json.loads(description.read_text())
        self.collectors, self.etcd = cluster["collectors"], cluster["etcd"]
        self.addresses = [f"--collector={one['name']}={one['address']}" for one in self.collectors]

    def take_down(self) -> None:
        self.up.terminate()
        self.up.wait()

    def start(self, *arguments: str, **streams: Any) -> Process:
        process = self.stack.enter_context(subprocess.Popen([self.sojourn, *arguments], **streams))
        self.stack.callback(process.terminate)
        return process

    def emulate(self, command: str, *arguments: str, **streams: Any) -> Process:
        return self.start("emulate", command, *self.load, *arguments, **streams)

    def check(self, span: list[str], *arguments: str) -> Process:
        return self.emulate("check", *span, *(f"--api={one['api']}" for one in self.collectors), *arguments)

    def probe(self, name: str, *arguments: str, **streams: Any) -> Process:
        own = [f"--name={name}", f"--config={self.network}", f"--data-dir={self.folder / 'probes' / name}"]
        return self.start("probe", *own, self.secrets, *arguments, stderr=subprocess.DEVNULL, **streams)

    def play_the_past(self, seconds: int) -> list[str]:
        """ABSENT reaches no collector, so its share stays on its spool. Gives the options that name the span."""
        past = [f"--start={int(time.time()) - seconds - 10}", f"--duration={seconds}"]
        captures = self.folder / "captures"
        self.emulate("captures", *past, f"--dir={captures}", self.secrets).wait()
        files = {file.stem: file for file in captures.glob("*.pcap*")}
        absent_file = files.pop(ABSENT)
        present = [self.probe(name, f"--read={file}", *self.addresses) for name, file in files.items()]
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            nowhere = f"--collector=c1=127.0.0.1:{closed.getsockname()[1]}"
            absent = self.probe(ABSENT, "--read=-", nowhere, stdin=subprocess.PIPE)
            subprocess.run(["cat", absent_file], stdout=absent.stdin, check=True)
            time.sleep(3)
            absent.terminate()
            absent.wait()
        if any(probe.wait() for probe in present):
            sys.exit("a probe failed")
        return past

    def play_live(self, seconds: int, meanwhile: Callable[[], None] = lambda: None) -> bool:
        """Whether every row was right, and every probe's spool was emptied."""
        live = [f"--start={int(time.time()) + 4}", f"--duration={seconds}"]
        place = [f"--dir={self.folder / 'probes'}", self.secrets, *self.addresses]
        feed = self.emulate("feed", *live, *place, stdout=subprocess.DEVNULL)
        check = self.check(live, "--readers=4")
        meanwhile()
        return not (check.wait() or feed.wait())
