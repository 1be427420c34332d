"""A real cluster in which every process has its own network namespace and every collector and etcd member its own ext4
disk, with faults to aim at them. Call isolate() first. Needs root, gcc, nftables, iproute2 and loop devices."""

import fcntl
import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))


PROGRAM = {}


def isolate():
    """Runs this script again in namespaces of its own, so that all processes, mounts and links end with it."""
    if not os.environ.get("RIG_ISOLATED"):
        os.environ["RIG_ISOLATED"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )


def sh(line, check=True):
    done = subprocess.run(line, shell=True, capture_output=True, text=True, timeout=120)
    if check and done.returncode:
        raise RuntimeError(f"{line}: {done.stderr}")
    return done


def fetch(address, path, timeout=15, port=8441):
    """Returns (status, body), or (None, the error)."""
    try:
        link = http.client.HTTPConnection(address, port, timeout=timeout)
        link.request("GET", path, headers={"Remote-User": "reader"})
        reply = link.getresponse()
        body = reply.read()
        link.close()
        return reply.status, body
    except (OSError, http.client.HTTPException) as error:
        return None, repr(error)


class Rig:
    def __init__(
        self,
        out,
        seed=1,
        collectors=3,
        sites="2ehhe",
        rate=1000,
        flows=6,
        disk_mib=3072,
        extra="",
        clock=None,
        spare=0,
        zones="",
        memory_gib=1,
    ):
        self.out = Path(out)
        shutil.rmtree(self.out, ignore_errors=True)
        (self.out / "logs").mkdir(parents=True)
        self.dir = Path(tempfile.mkdtemp(prefix="rig-", dir=self.out))
        sh(f"mount -t tmpfs -o size=5g none {self.dir}")
        sh(f"gcc -O2 -o {self.dir}/tap {HERE}/disk_tap.c")
        self.seed, self.sites, self.rate, self.flows, self.disk_mib = seed, sites, rate, flows, disk_mib
        self.collectors = [f"c{i + 1}" for i in range(collectors)]
        self.spares = [f"c{collectors + i + 1}" for i in range(spare)]
        self.zones, self.memory_gib = dict(zip(self.collectors + self.spares, zones)), memory_gib
        self.founders = list(self.collectors)
        self.etcd = ["e1", "e2", "e3"] if collectors > 1 else ["e1"]
        self.probes = [
            f"s{i}-{p}"
            for i, kind in enumerate(sites)
            for p in {"h": ["h1"], "e": ["e", "h1"], "2": ["e", "h1", "h2"]}[kind]
        ]
        self.ip = {
            name: f"192.168.77.{10 + i}"
            for i, name in enumerate(self.collectors + self.spares + self.etcd + self.probes)
        }
        self.proc, self.taps, self.ns, self.events, self.lock, self.drops = {}, {}, {}, [], threading.RLock(), []
        text = "[sampling]\none_in = 1\n" + extra
        for i in range(len(sites)):
            text += f'[[site]]\nname = "s{i}"\nprefixes = ["10.{i + 1}.0.0/16"]\nlink_mbps = 10000\n'
        for name in self.probes:
            text += (
                f'[[probe]]\nname = "{name}"\nsite = "{name.split("-")[0]}"\nposition = '
                f'"{"edge" if name.endswith("e") else "handoff"}"\n'
            )
            text += (clock(name) if clock else 'clock = { source = "declared", max_error_us = 20 }') + "\n"
        for name in self.collectors:
            text += f'[[collector]]\nname = "{name}"\naddress = "{self.ip[name]}:7441"\n' + (
                f'zone = "{self.zones[name]}"\n' if zones else ""
            )
        self.config = self.dir / "network.toml"
        self.config.write_text(text)
        self.admin = f"--secrets {self.dir}/secrets --config {self.config}"
        sh(
            f"{SOJOURN} certs {self.admin} "
            + " ".join(
                [f"--etcd {e}={self.ip[e]}:2379" for e in self.etcd]
                + [f"--collector {c}={self.ip[c]}:7441" for c in self.spares]
            )
        )
        sh("ip link set lo up; ip link add hub type bridge; ip addr add 192.168.77.1/24 dev hub; ip link set hub up")
        for i, (name, address) in enumerate(self.ip.items()):
            holder = self.ns[name] = subprocess.Popen(["unshare", "--net", "sleep", "7200"])
            while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
                time.sleep(0.002)
            sh(
                f"ip link add v{i} type veth peer name eth0 netns {holder.pid} && ip link set v{i} master hub up && "
                f"nsenter -t {holder.pid} -n sh -c 'ip link set lo up; ip addr add {address}/24 dev eth0; ip "
                "link set eth0 up'"
            )
            (self.dir / name).mkdir()
            if name not in self.probes:
                size = disk_mib if name[0] == "c" else 1024
                sh(
                    f"truncate -s {size}M {self.dir}/{name}.img && mkfs.ext4 -q -m 0 -E "
                    f"lazy_itable_init=1,lazy_journal_init=1 {self.dir}/{name}.img"
                )
                self.mount(name)

    def mount(self, name):
        sh(f"mount -o loop,discard,noinit_itable {self.dir}/{name}.img {self.dir}/{name}")

    def data(self, name):
        return self.dir / name / "data"

    def note(self, what, name=None, **more):
        event = {"at": time.time(), "what": what, "name": name, **more}
        self.events.append(event)
        with open(self.out / "events.jsonl", "a") as log:
            log.write(json.dumps(event) + "\n")

    def start(self, name):
        common = ["--name", name, "--data-dir", self.data(name), "--secrets", self.dir / "secrets"]
        feed = subprocess.DEVNULL
        if name in self.etcd:
            command = ["etcd", *common, *(x for e in self.etcd for x in ("--member", f"{e}={self.ip[e]}:2379"))]
        elif name in self.probes:
            command = ["probe", *common, "--config", self.config, "--metrics", f"{self.ip[name]}:9000", "--read", "-"]
            site, tap = name[1:].split("-")
            self.taps[name] = subprocess.Popen(
                [
                    *self.tap_command(),
                    "tap",
                    site,
                    tap[0],
                    str(int(tap == "h2")),
                    str(self.t0 * 10**9 if "SPEED" in os.environ else time.time_ns()),
                ],
                stdout=subprocess.PIPE,
            )
            feed = self.taps[name].stdout
        else:
            first = (int(name[1:]) - 1) % len(self.etcd)
            command = [
                "collector",
                *common,
                "--config",
                self.config,
                "--listen",
                f"{self.ip[name]}:7441",
                "--api",
                f"{self.ip[name]}:8441",
                "--memory-gib",
                self.memory_gib,
                "--api-trusted-proxy",
                "192.168.77.1/32",
                *(x for e in self.etcd[first:] + self.etcd[:first] for x in ("--etcd", f"{self.ip[e]}:2379")),
            ]
        self.note("start", name)
        with open(self.out / "logs" / f"{name}.log", "a") as log:
            self.proc[name] = subprocess.Popen(
                ["nsenter", "-t", str(self.ns[name].pid), "-n", PROGRAM.get(name, SOJOURN), *map(str, command)],
                stdin=feed,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        if name in self.probes:
            feed.close()

    def tap_command(self):
        return [str(x) for x in (self.dir / "tap", self.seed, self.sites, self.rate, self.flows, self.t0)]

    def up(self, age=0):
        for name in self.etcd + self.collectors:
            self.start(name)
        if not self.wait(self.settled, 90):
            raise RuntimeError("the cluster did not start")
        self.t0 = int(time.time()) + 4 - age
        for name in self.probes:
            self.start(name)
        self.note("t0", t0=self.t0)

    def wait(self, condition, seconds):
        end = time.time() + seconds
        while time.time() < end:
            if condition():
                return True
            time.sleep(0.2)
        return False

    def get(self, name, route, timeout=15, **parameters):
        status, body = fetch(self.ip[name], f"/api/v1/{route}?{urllib.parse.urlencode(parameters)}", timeout)
        return json.loads(body) if status == 200 else None

    def settled(self):
        """Every collector says that every collector is ready and has caught up."""
        for name in self.collectors:
            status = self.get(name, "status", 2)
            if (
                not status
                or len(status["collectors"]) < len(self.collectors)
                or not all(
                    c["reachable"] and c["ready"] and c["reaches_etcd"] and not c["shards_catching_up"]
                    for c in status["collectors"]
                )
            ):
                return False
        return True

    def exits(self):
        """Notes each process that ended unasked."""
        with self.lock:
            for name, process in list(self.proc.items()):
                if process.poll() is not None:
                    self.note("exited", name, code=process.returncode)
                    del self.proc[name]

    # Faults.

    def send(self, name, number):
        if name in self.proc:
            try:
                os.killpg(self.proc[name].pid, number)
            except ProcessLookupError:
                pass

    def kill(self, name, number=signal.SIGKILL, **more):
        with self.lock:
            process = self.proc.pop(name, None)
        if not process:
            return
        if process.poll() is not None:
            return self.note("exited", name, code=process.returncode)
        self.note("kill", name, signal=int(number), **more)
        os.killpg(process.pid, number)
        os.killpg(process.pid, signal.SIGCONT)
        try:
            process.wait(30)
        except subprocess.TimeoutExpired:
            self.note("hung_on_exit", name)
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        if name in self.taps:
            tap = self.taps.pop(name)
            tap.kill()
            tap.wait()

    def pause(self, name):
        self.note("pause", name)
        self.send(name, signal.SIGSTOP)

    def resume(self, name):
        self.send(name, signal.SIGCONT)
        self.note("resume", name)

    def power_off(self, *names):
        """The processes die and their disks forget whatever was not synced."""
        for name in names:
            self.send(name, signal.SIGSTOP)
        for name in names:
            disk = os.open(self.dir / name, os.O_RDONLY)
            fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing the journal
            os.close(disk)
        for name in names:
            self.kill(name, power=True)
        for name in names:
            if not self.wait(lambda: sh(f"umount {self.dir}/{name}", False).returncode == 0, 10):
                raise RuntimeError("cannot unmount")
            self.mount(name)

    def wipe(self, name, **more):
        self.note("wipe", name, **more)
        shutil.rmtree(self.data(name), ignore_errors=True)

    def snapshot(self, name):
        self.send(name, signal.SIGSTOP)
        sh(f"rm -rf {self.dir}/{name}.old; cp -a {self.data(name)} {self.dir}/{name}.old", False)
        self.send(name, signal.SIGCONT)
        self.note("snapshot", name)

    def put_back(self, name):
        self.note("put_back", name)
        sh(f"rm -rf {self.data(name)}; cp -a {self.dir}/{name}.old {self.data(name)}")

    def damage(self, name, chance, files=3):
        """Flips a byte in, cuts short or removes a few files."""
        found = sorted(p for p in self.data(name).rglob("*") if p.is_file() and p.stat().st_size)
        for path in chance.sample(found, min(files, len(found))):
            how, size = chance.choice(["flip", "flip", "cut", "remove"]), path.stat().st_size
            at = chance.randrange(size)
            self.note("damage", name, file=str(path.relative_to(self.data(name))), how=how, offset=at, size=size)
            if how == "remove":
                path.unlink()
            elif how == "cut":
                os.truncate(path, at)
            else:
                with open(path, "r+b") as file:
                    file.seek(at)
                    byte = file.read(1)[0]
                    file.seek(at)
                    file.write(bytes([byte ^ 0x10]))
        sh(f"sync -f {self.dir}/{name}")

    def stall_disk(self, name, on=True):
        self.note("stall" if on else "unstall", name)
        sh(f"fsfreeze {'-f' if on else '-u'} {self.dir}/{name}")

    def fill_disk(self, name, on=True, leave=0):
        self.note("fill" if on else "unfill", name)
        if not on:
            return sh(f"rm -f {self.dir}/{name}/filler*")
        for i in range(3):
            free = shutil.disk_usage(self.dir / name).free - leave
            if free > 0:
                sh(f"fallocate -l {free} {self.dir}/{name}/filler{i}", False)

    def cut(self, pairs, on=True, loss=100):
        """Drops the packets from a to b, for each (a, b), or `loss` percent of them."""
        with self.lock:
            self.note("cut" if on else "mend", pairs=pairs, loss=loss)
            for a, b in pairs:
                (self.drops.append if on else self.drops.remove)((a, b, loss))
            for to in {b for _, b in pairs}:
                rules = "".join(
                    f"ip saddr {self.ip[a]} {'' if p == 100 else f'numgen random mod 100 < {p}'} drop\n"
                    for a, b, p in set(self.drops)
                    if b == to
                )
                subprocess.run(
                    ["nsenter", "-t", str(self.ns[to].pid), "-n", "nft", "-f", "-"],
                    text=True,
                    check=True,
                    input="flush ruleset\ntable ip cuts "
                    f"{{\nchain in {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n",
                )

    def between(self, these, those, way="both"):
        pairs = [(a, b) for a in these for b in those if a != b]
        return (pairs if way != "in" else []) + ([(b, a) for a, b in pairs] if way != "out" else [])

    def acknowledged_through(self, probe):
        """A time before which the probe says that all its batches were acknowledged."""
        status, body = fetch(self.ip[probe], "/metrics", 1, 9000)
        if status != 200:
            return None
        values = {
            line.split()[0].split("{")[0]: float(line.split()[-1])
            for line in body.decode().splitlines()
            if line[0] != "#"
        }
        if values.get("sojourn_probe_unacknowledged_batches"):
            return values.get("sojourn_probe_oldest_unacknowledged_timestamp_seconds")
        return values.get("sojourn_probe_newest_batch_timestamp_seconds")

    def close(self):
        for name in self.collectors + self.spares + self.etcd:
            sh(f"fsfreeze -u {self.dir}/{name}", False)
        for process in [*self.proc.values(), *self.taps.values(), *self.ns.values()]:
            process.kill()
            process.wait()
        sh(f"umount -R {self.dir} || umount -l {self.dir}", False)
        shutil.rmtree(self.dir, ignore_errors=True)
