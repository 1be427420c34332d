#!/usr/bin/env python3
"""Plays one machine's part in a case of cases.toml. Run it as root on every machine of the rig, with the same start.

The machines agree by the clock alone, but all stay until the reader has compared the rows with the truth.
After a power loss, run the same command again: it carries on from the present.
"""

import argparse
import os
import random
import re
import secrets
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from layout import API_PORT, CHECKING_PORT, ETCD_PORT, REPORT_PORT, RESTARTS, Case, Fault, Feeder, Rig

HERE = Path(__file__).parent
LEAD_S = 15  # For the cluster to form.
SETTLE_S = 15
LONGEST_CHECK_S = 3600
USUAL_MIB = 1024  # The budget of a collector that is given none.
RECORDED_COLLECTORS = 3
UNREPORTED_S = 1  # What a killed probe has captured but not yet delivered.
SIGNALS = {"pause": signal.SIGSTOP, "resume": signal.SIGCONT}
PROBE_SIGNALS = SIGNALS | {"kill_probe": signal.SIGKILL}
MEAN_STOLEN_S, MEAN_LEFT_S = 0.25, 0.5
Process = subprocess.Popen[bytes]


class Machine:
    """What every machine does: meter itself, and impose the cuts that concern it."""

    def __init__(self, options: argparse.Namespace, rig: Rig, stack: ExitStack) -> None:
        self.options, self.rig, self.stack = options, rig, stack
        self.case = Case.read(options.case).on_rig(rig)
        self.has_failed = False
        self.end = options.start + self.case.duration + options.linger
        self.load = [*shlex.split(options.load), f"--duration={self.case.duration}"]
        self.data, self.out = options.data, options.out
        for folder in (self.data, self.out):
            folder.mkdir(parents=True, exist_ok=True)
        self.network = self.out / "network.toml"
        self.network.write_bytes(subprocess.check_output([options.sojourn, "emulate", "network", *self.load]))
        self.site_tables = tomllib.loads(self.network.read_text())["site"]
        self.hubs_of = {site["name"]: site.get("via", []) for site in self.site_tables}
        self.sites = list(self.hubs_of)
        stack.callback(shutil.rmtree, self.data)

    def spawn(self, name: str, command: list[Any]) -> Process:
        with (self.out / f"{name}.log").open("a") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, start_new_session=True)
        (self.out / f"{name}.pid").write_text(str(process.pid))
        self.stack.callback(kill, process)
        return process

    def wait_until(self, run_time: float) -> None:
        time.sleep(max(0.0, self.options.start + run_time - time.time()))

    def play(self) -> None:
        self.wait_until(-LEAD_S)
        meter = [HERE / "meter.py", "--interface", self.rig.interface, "--until", self.end, self.out / "collector.pid"]
        self.spawn("meter", [sys.executable, *meter])
        past = [fault for fault in self.case.faults if self.options.start + fault.at < time.time()]
        self.begin(past)
        for fault in self.case.faults[len(past) :]:
            self.wait_until(fault.at)
            self.impose(fault)
        self.finish()
        if self.has_failed:
            sys.exit("a promise or a limit was broken, or the comparison with the truth did not finish")

    def begin(self, past: list[Fault]) -> None:
        raise NotImplementedError

    def finish(self) -> None:
        raise NotImplementedError

    def impose(self, fault: Fault) -> None:
        if fault.do == "heal":
            heal()
        elif fault.do == "cut":
            # Those that are cut off together, as a zone is, still reach each other.
            cut = [other.on for other in self.case.faults if (other.at, other.do) == (fault.at, "cut")]
            near = {host for name in cut for host in self.rig.hosts_of(name)}
            collectors = set(self.rig.collectors.values())
            if self.options.host in near | collectors:
                self.stack.callback(heal)
                ports = [ETCD_PORT, ETCD_PORT + 1] + ([] if fault.on in self.rig.etcd_members() else [REPORT_PORT])
                drop_from(collectors - near if self.options.host in near else near, ports)

    def await_check(self) -> None:
        with suppress(OSError), socket.create_connection((self.rig.reader, CHECKING_PORT), 10) as checking:
            checking.settimeout(LONGEST_CHECK_S)
            checking.recv(1)  # Nothing is sent. It returns when the port closes.

    def report_usage(self, *what: str) -> None:
        calm_until = min((fault.at for fault in self.case.faults), default=self.case.duration)
        times = [f"--start={self.options.start}", f"--duration={self.case.duration}", f"--calm-until={calm_until}"]
        usage = self.spawn("usage", [sys.executable, HERE / "usage.py", self.out / "meter.log", *times, *what])
        self.has_failed |= usage.wait() != 0


class Collector(Machine):
    def begin(self, past: list[Fault]) -> None:
        self.name = next(name for name, host in self.rig.collectors.items() if host == self.options.host)
        self.processes: list[Process] = []
        self.relieved = threading.Event()
        self.binary: str = self.options.sojourn
        own = [fault.do for fault in past if fault.on == self.name and fault.do in ("kill", "lose", "start")]
        if not own or own[-1] == "start":
            self.start()

    def start_etcd(self, name: str) -> Process:
        own = [f"--name={name}", f"--data-dir={self.data / 'etcd'}", f"--secrets={self.rig.secrets}"]
        return self.spawn("etcd", [self.binary, "etcd", *own, *self.rig.etcd_options("--member")])

    def start(self) -> None:
        sojourn, rig = self.binary, self.rig
        here: str = self.options.host
        members = sorted(rig.etcd_members().items(), key=lambda member: member[1] != here)
        secret = f"--secrets={rig.secrets}"
        if members[0][1] == here:
            self.processes.append(self.start_etcd(members[0][0]))
        command = [sojourn, "collector", f"--name={self.name}", f"--config={self.network}", secret]
        command += [f"--data-dir={self.data / 'collector'}", f"--listen=0.0.0.0:{REPORT_PORT}"]
        command += [f"--api=0.0.0.0:{API_PORT}", f"--api-token-file={rig.secrets / 'token'}"]
        command += [*rig.collector_options(), *(f"--etcd={host}:{ETCD_PORT}" for _, host in members)]
        command += [f"--memory-gib={self.options.most_mib / 1024}"] if self.options.most_mib != USUAL_MIB else []
        self.processes.append(self.spawn("collector", [*command, *rig.zone_options()]))

    def impose(self, fault: Fault) -> None:
        super().impose(fault)
        if self.rig.etcd_members().get(fault.on) == self.options.host:
            self.impose_on_etcd(fault)
        if fault.on != self.name:
            return
        if fault.do == "start" and not self.processes:
            self.start()
        elif fault.do == "kill" or (fault.do == "lose" and self.options.kill_for_loss):
            while self.processes:
                kill(self.processes.pop())
        elif fault.do in RESTARTS:
            while self.processes:
                self.processes[-1].terminate()
                self.processes.pop().wait()
            self.binary = self.options.next if fault.do == "upgrade" else self.options.sojourn
            self.start()
        elif fault.do == "empty":
            for folder in self.data.iterdir():
                shutil.rmtree(folder)
        elif fault.do in SIGNALS:
            self.send(SIGNALS[fault.do])
        elif fault.do == "steal":
            self.relieved.clear()
            threading.Thread(target=self.steal, daemon=True).start()
        elif fault.do == "one_core":
            self.confine({max(os.sched_getaffinity(0))})
        elif fault.do == "relieve":
            self.relieved.set()
            self.confine(os.sched_getaffinity(0))

    def impose_on_etcd(self, fault: Fault) -> None:
        if fault.do in SIGNALS:
            os.killpg(self.processes[0].pid, SIGNALS[fault.do])
        elif fault.do == "kill":
            kill(self.processes[0])
        elif fault.do == "empty":
            shutil.rmtree(self.data / "etcd")
        elif fault.do == "start":
            self.processes[0] = self.start_etcd(fault.on)
        elif fault.do == "restart":
            self.processes[0].terminate()
            self.processes[0].wait()
            self.processes[0] = self.start_etcd(fault.on)

    def send(self, number: signal.Signals) -> None:
        for process in self.processes:
            os.killpg(process.pid, number)

    def steal(self) -> None:
        chance = random.Random(self.name)
        while not self.relieved.wait(chance.expovariate(1 / MEAN_LEFT_S)):
            self.send(signal.SIGSTOP)
            self.relieved.wait(chance.expovariate(1 / MEAN_STOLEN_S))
            self.send(signal.SIGCONT)

    def confine(self, cores: set[int]) -> None:
        command = ["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores))]
        subprocess.run([*command, str(self.processes[-1].pid)], check=True, stdout=subprocess.DEVNULL)

    def finish(self) -> None:
        self.wait_until(self.case.duration + SETTLE_S)
        self.report_usage("--process=collector", f"--most-mib={self.options.most_mib}")
        time.sleep(max(0.0, self.end - time.time()))
        self.await_check()
        for process in self.processes:
            if process.poll() is not None:
                print(f"{process.args!r} ended by itself, with status {process.returncode}")
                self.has_failed = True


class Sites(Machine):
    def feeder(self) -> Feeder:
        return next(feeder for feeder in self.rig.feeders if feeder.host == self.options.host)

    def begin(self, past: list[Fault]) -> None:
        is_upgraded = self.case.upgraded and self.feeder().group == self.case.upgraded
        binary = self.options.next if is_upgraded else self.options.sojourn
        feed = [binary, "emulate", "feed", *self.load, f"--start={self.options.start}"]
        feed += [f"--secrets={self.rig.secrets}", *self.rig.collector_options()]
        feed += recording_options(self.options, self.case)
        self.feeds = [
            self.spawn(f"feed-{part}", [*feed, f"--part={part}", f"--parts={parts}", f"--dir={self.data / str(part)}"])
            for part, parts in self.feeder().parts
        ]

    def impose(self, fault: Fault) -> None:
        super().impose(fault)
        for log in self.out.glob("feed-*.log") if fault.do in PROBE_SIGNALS else ():
            if found := re.search(rf"^{fault.on} has pid (\d+)$", log.read_text(), re.MULTILINE):
                os.kill(int(found[1]), PROBE_SIGNALS[fault.do])

    def finish(self) -> None:
        await_all(self.feeds, self.end - 2)
        if any(feed.poll() is None for feed in self.feeds):
            self.await_check()
        if unfinished := sum(feed.poll() != 0 for feed in self.feeds):
            print(f"{unfinished} feeds failed, or still have probes with unacknowledged batches")
        with (self.out / "probes.log").open("w") as joined:
            for log in sorted(self.data.glob("*/*.log")):
                joined.writelines(f"{log.stem} {line}" for line in log.open())
        fed = [site for number, site in enumerate(self.site_tables) if self.feeder().feeds(number)]
        if len(fed) == 1:
            self.report_usage("--link", f"--most-mbps={fed[0]['link_mbps'] / 100}")


class Readers(Machine):
    def begin(self, past: list[Fault]) -> None:
        start, record = f"--start={self.options.start}", f"--out={self.data / 'record'}"
        self.stack.enter_context(socket.create_server((self.options.host, CHECKING_PORT)))
        check = ["emulate", "check", *self.load, start, f"--patience={self.options.linger}"]
        check += shlex.split(self.options.check)
        for fault in self.case.faults:
            if fault.do == "kill_probe":
                check += [f"--dead={fault.on}", f"--dead-from={fault.at - UNREPORTED_S}"]
        self.wait_until(-3)
        self.check = self.spawn("truth", [self.options.sojourn, *check, *self.rig.api_options(sys.maxsize)])
        command = [sys.executable, HERE / "record.py", start, f"--duration={self.case.duration}", record]
        command += [f"--settle={SETTLE_S}", *(f"--site={site}" for site in self.sites)]
        command += ["--every-row"] if self.options.every_row else []
        self.record = self.spawn("record", [*command, *self.rig.api_options(RECORDED_COLLECTORS)])

    def impose(self, fault: Fault) -> None:
        cluster = [f"--secrets={self.rig.secrets}", *self.rig.collector_options()]
        if fault.do == "retire":
            self.spawn("retire", [self.options.sojourn, "retire", fault.on, *cluster])
        elif fault.do == "raise_level":
            self.spawn("raise", [self.options.next, "raise-level", "--leave-probes", *cluster]).wait()
            outcome = (self.out / "raise.log").read_text()
            print(outcome, end="")
            self.has_failed |= "can now go back" not in outcome

    def finish(self) -> None:
        self.record.wait()
        start, case = self.options.start, self.case
        command = [sys.executable, HERE / "history.py", self.data / "record", f"--start={start}"]
        command += [f"--duration={case.duration}", *(f"--fault-at={at}" for at in sorted({f.at for f in case.faults}))]
        command += ["--outage", *map(str, case.outage)] if case.outage else []
        command += [f"--settle={SETTLE_S}"]
        for name in self.rig.collectors:
            for absence in case.absences(name):
                command += ["--absent", self.rig.api_of(name), *map(str, absence)]
        for feeder in self.rig.feeders if case.apart else ():
            if feeder.group == case.apart:
                apart = {site for number, site in enumerate(self.sites) if feeder.feeds(number)}
                command += [f"--apart={site}" for site in apart]
                command += [f"--spoke={site}" for site, hubs in self.hubs_of.items() if apart.intersection(hubs)]
        has_failed = self.spawn("history", command).wait() != 0
        await_all([self.check], self.end + LONGEST_CHECK_S)
        if has_failed:
            shutil.copytree(self.data / "record", self.out / "record")
        print(f"the check against the truth: status {self.check.poll()} at +{time.time() - start:.0f}")
        self.has_failed |= has_failed or self.check.poll() != 0


def recording_options(options: argparse.Namespace, case: Case) -> list[str]:
    """A probe that the case strikes needs a process of its own, and players know only this release's level."""
    if not options.recorded or case.upgraded:
        return []
    struck = {fault.on for fault in case.faults if fault.do in PROBE_SIGNALS and "-" in fault.on}
    return [f"--recorded={options.recorded}", *(f"--real={probe}" for probe in sorted(struck))]


def await_all(processes: list[Process], deadline: float) -> None:
    for process in processes:
        with suppress(subprocess.TimeoutExpired):
            process.wait(deadline - time.time())


def kill(process: Process) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def drop_from(hosts: set[str], ports: list[int]) -> None:
    """Each side drops what arrives, so that neither sender's kernel learns of the cut."""
    addresses = ", ".join(map(socket.gethostbyname, hosts))
    numbers = ", ".join(map(str, ports))
    rules = "".join(f"ip saddr {{ {addresses} }} tcp {end} {{ {numbers} }} drop;" for end in ("sport", "dport"))
    table = f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
    subprocess.run(["nft", table], check=True)


def heal() -> None:
    subprocess.run(["nft", "add table ip cut; delete table ip cut"], check=True)


def issue_secrets(options: argparse.Namespace, rig: Rig) -> None:
    rig.secrets.mkdir(exist_ok=True)
    network = rig.secrets / "network.toml"
    network.write_bytes(subprocess.check_output([options.sojourn, "emulate", "network", *shlex.split(options.load)]))
    certs = [options.sojourn, "certs", f"--config={network}", f"--secrets={rig.secrets}"]
    subprocess.run([*certs, *rig.collector_options(), *rig.etcd_options("--etcd")], check=True)
    (rig.secrets / "token").write_text(secrets.token_hex(24))
    if options.recorded:  # Recorded reports suit only the hash secret that they were made with.
        options.recorded.mkdir(parents=True, exist_ok=True)
        kept, own = options.recorded / "hash.secret", rig.secrets / "hash.secret"
        shutil.copy(*((kept, own) if kept.exists() else (own, kept)))


def record_reports(options: argparse.Namespace, rig: Rig) -> None:
    case = Case.read(options.case)
    record = [options.sojourn, "emulate", "record", *shlex.split(options.load), f"--duration={case.duration}"]
    recording = recording_options(options, case)
    recorders = [  # All at once, since a site keeps only one core busy, and a part may have only one site.
        subprocess.Popen([*record, *recording, f"--part={part}", f"--parts={parts}", f"--secrets={rig.secrets}"])
        for feeder in rig.feeders
        if recording and options.host in (None, feeder.host)
        for part, parts in feeder.parts
    ]
    if sum(recorder.wait() != 0 for recorder in recorders):
        sys.exit("some reports were not recorded")


def play(options: argparse.Namespace, rig: Rig) -> None:
    case = Case.read(options.case)
    if case.upgraded and not options.next:
        sys.exit("this case needs --next; bench/machines/build-next makes one")
    if time.time() > options.start + case.duration:
        return
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    role = Readers if options.host == rig.reader else Collector if options.host in rig.collectors.values() else Sites
    with ExitStack() as stack:
        role(options, rig, stack).play()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rig", type=Path, help="a TOML file that names the machines")
    parser.add_argument("--sojourn", default="build/bin/sojourn")
    parser.add_argument("--next", help="the binary of a release with the next level, for an upgrade")
    parser.add_argument("--load", default="", help="options of `sojourn emulate`, such as '--scenario growth'")
    parser.add_argument("--recorded", type=Path, help="most probes play recorded reports, which this folder keeps")
    commands = parser.add_subparsers(required=True)
    commands.add_parser("secrets", help="issue the rig's secrets, beside its file").set_defaults(run=issue_secrets)
    record = commands.add_parser("record", help="record the reports that a case needs, before it is played")
    record.set_defaults(run=record_reports)
    record.add_argument("case")
    record.add_argument("--host", help="only this machine's, as the rig file names it")
    case = commands.add_parser("case", help="play a case")
    case.set_defaults(run=play)
    case.add_argument("case")
    case.add_argument("--host", required=True, help="this machine, as the rig file names it")
    case.add_argument("--start", type=int, required=True, help=f"a Unix second, at least {LEAD_S} s ahead")
    case.add_argument("--linger", type=int, default=90, help="seconds after the traffic, for rows to turn final")
    case.add_argument("--check", default="--flow-seconds=2", help="options of `sojourn emulate check`")
    case.add_argument("--every-row", action="store_true", help="record all segments and classes, for a light load")
    case.add_argument("--most-mib", type=int, default=USUAL_MIB, help="the memory that a collector may take")
    case.add_argument("--kill-for-loss", action="store_true", help="nobody will cut the power, so kill instead")
    case.add_argument("--data", type=Path, required=True, help="a folder for the processes' data, removed at the end")
    case.add_argument("--out", type=Path, required=True, help="a folder for logs and verdicts")
    options = parser.parse_args()
    options.run(options, Rig.read(options.rig))


if __name__ == "__main__":
    main()
