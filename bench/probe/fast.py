"""Measures a probe against its goals for a fast tap (docs/fast-capture.md). Start it with bench/probe/fast.

On a veth pair the kernel captures on the sender's core. A capture's whole cost is therefore its own CPU time, plus what
the senders and the kernel's softirq threads take beyond what they do with no capture.
"""

import argparse
import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import median

SOJOURN = os.path.abspath(os.environ.get("SOJOURN", "build/bin/sojourn"))
FEED = "build/bin/fast_bench"
METRICS = "127.0.0.1:9100"
# Without root's other rights, the kernel adds guards against speculation to the XDP program.
AS_THE_SERVICE = ["setpriv", "--bounding-set=-all,+net_raw,+net_admin,+bpf"]
VETH_RATE = 3e6
ROUNDS = 3
# A feed that is paced by a clock ends a little short.
NEARLY = 0.99

misses: list[str] = []


def report(measure: str, is_met: bool, text: str, is_aim: bool = False) -> None:
    print(f"{'met' if is_met else 'short' if is_aim else 'MISSED':7}{measure}: {text}", flush=True)
    if not is_met and not is_aim:
        misses.append(measure)


def wait_for(what: str, is_so: Callable[[], bool]) -> None:
    end = time.monotonic() + 60
    while not is_so():
        if time.monotonic() > end:
            raise SystemExit(f"gave up waiting for {what}")
        time.sleep(0.1)


@contextmanager
def running(*command: str) -> Iterator[int]:
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process.pid
            if process.poll() is not None:
                raise SystemExit(f"`{' '.join(command)}` ended early")
        finally:
            process.terminate()


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def feed(*arguments: object) -> dict[str, float]:
    counts: dict[str, float] = json.loads(subprocess.check_output([FEED, *map(str, arguments)]))
    return counts


def metric(name: str) -> float:
    """Its first sample, or -1 while the probe has none."""
    try:
        with urllib.request.urlopen(f"http://{METRICS}/metrics") as reply:
            found = re.search(rf"^sojourn_probe_{name}\b\S* (\S+)$", reply.read().decode(), re.MULTILINE)
    except OSError:
        return -1
    return float(found[1]) if found else -1


@dataclass
class Cost:
    sent: float
    kernel_ns: float  # For each frame, with the sending.
    user_ns: float


def cost_of(pids: list[int], seconds: float) -> Cost:
    softirqs = [int(pid) for pid in subprocess.run(["pgrep", "^ksoftirqd/"], capture_output=True).stdout.split()]
    before = [sum(map(cpu_seconds, group)) for group in (softirqs, pids)]
    fed = feed("send", VETH_RATE, seconds, 1500)
    time.sleep(0.6)
    kernel, user = (sum(map(cpu_seconds, group)) - start for group, start in zip((softirqs, pids), before))
    return Cost(fed["sent"], (kernel + fed["cpu_seconds"]) / fed["sent"] * 1e9, user / fed["sent"] * 1e9)


@contextmanager
def probe(*options: str) -> Iterator[int]:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "network.toml").write_bytes(subprocess.check_output([FEED, "network"]))
        with running(SOJOURN, "up", "--config", str(folder / "network.toml"), "--dir", name):
            wait_for("the cluster", (folder / "cluster.json").exists)
            probes = json.loads((folder / "cluster.json").read_text())["probes"]
            command = next(one["command"] for one in probes if one["name"] == "a1")
            with running(*AS_THE_SERVICE, *command, "--interface", "tap", "--metrics", METRICS, *options) as pid:
                wait_for("the probe", lambda: metric("interface_up") == 1)
                time.sleep(1)
                yield pid


def program_time(pid: int) -> tuple[int, int]:
    """The nanoseconds and the runs that the kernel has counted for the process's XDP program."""
    for link in Path(f"/proc/{pid}/fd").iterdir():
        if "bpf-prog" in os.path.realpath(link):
            facts = dict(re.findall(r"(\w+):\s*(\S+)", (link.parent.with_name("fdinfo") / link.name).read_text()))
            return int(facts["run_time_ns"]), int(facts["run_cnt"])
    raise SystemExit("the probe does not use XDP; `sojourn doctor` says why")


def times_by_size(pid: int, seconds: float) -> dict[int, list[int]]:
    times: dict[int, list[int]] = {64: [], 1500: [], 9000: []}
    for size in list(times) * ROUNDS:
        before = program_time(pid)
        feed("send", VETH_RATE, seconds / 30, size, "timed")
        spent, runs = (now - then for now, then in zip(program_time(pid), before))
        times[size].append(round(spent / runs))
    return times


def kernel_time(seconds: float) -> None:
    """The kernel reads a clock twice to time a program, so the time of one that does nothing is taken off."""
    with running(FEED, "idle") as pid:
        wait_for("the idle program", lambda: b" xdp " in subprocess.check_output(["ip", "link"]))
        idle = times_by_size(pid, seconds)
    with probe() as pid:
        for size, times in times_by_size(pid, seconds).items():
            cost = median(times) - median(idle[size])
            text = f"{cost:.0f} ns a frame, from {times} less {idle[size]} for the timing; goal under 100"
            report(f"Kernel time at {size} bytes", cost < 100, text)


def beside_peers(seconds: float) -> None:
    seconds /= 6
    costs: dict[str, list[Cost]] = {name: [] for name in ("none", "XDP", "AF_PACKET", "tcpdump", "softflowd")}
    missed = {"XDP": 0.0, "AF_PACKET": 0.0}
    with socket.socket(type=socket.SOCK_DGRAM) as sink:  # Never read, which spares softflowd the waking of a reader.
        sink.bind(("127.0.0.1", 0))
        peers = {
            "tcpdump": "tcpdump -i tap -s 160 -B 65536 -w -",
            "softflowd": f"softflowd -d -c none -i tap -v psamp -s 16 -n 127.0.0.1:{sink.getsockname()[1]}",
        }
        for _ in range(ROUNDS):
            costs["none"].append(cost_of([], seconds))
            for name, options in (("XDP", ""), ("AF_PACKET", "--no-xdp")):
                with probe(*options.split()) as pid:
                    costs[name].append(cost_of([pid], seconds))
                    wait_for("acknowledgements", lambda: metric("unacknowledged_batches") <= 1)
                    missed[name] += costs[name][-1].sent - metric("interface_frames_total")
            for name, command in peers.items():
                with running(*command.split()) as pid:
                    time.sleep(1)
                    costs[name].append(cost_of([pid], seconds))

    sending = median(cost.kernel_ns for cost in costs["none"])
    whole = {name: median(cost.kernel_ns - sending + cost.user_ns for cost in runs) for name, runs in costs.items()}
    for name, runs in costs.items():
        each = [f"{cost.sent / seconds / 1e6:.2f} M/s at {cost.kernel_ns:.0f} + {cost.user_ns:.0f}" for cost in runs]
        print(f"{'':7}{name}, in ns a frame for kernel + program: {', '.join(each)}")
    rate = median(cost.sent for cost in costs["XDP"]) / seconds
    text = f"{rate / 1e6:.2f} M frames/s, {missed['XDP']:.0f} dropped (AF_PACKET: {missed['AF_PACKET']:.0f}); goal 3 M"
    report("Four senders to acknowledged batches", rate >= NEARLY * VETH_RATE and missed["XDP"] == 0, text)
    best = min(peers, key=lambda name: whole[name])
    text = f"{whole['XDP']:.0f} ns a frame, and {best} {whole[best]:.0f}; goal under half"
    report("CPU beside the better peer", whole["XDP"] < whole[best] / 2, text)


def rings(seconds: float) -> None:
    for rate, is_aim in ((10e6, False), (25e6, True)):
        run = feed("rings", rate, seconds, 1500)
        cost, reader = (run[name] / run["sealed"] * 1e9 for name in ("cpu_seconds", "reader_seconds"))
        text = (
            f"{run['sealed'] / seconds / 1e6:.1f} M frames/s, {run['dropped']:.0f} dropped, {cost:.0f} ns a frame "
            f"({reader:.0f} in the reader, which paused for {run['longest_pause_ms']:.0f} ms at most); goal under 60"
        )
        is_met = run["sealed"] == run["sent"] >= NEARLY * rate * seconds and cost < 60
        report(f"Four rings in memory at {rate / 1e6:.0f} M", is_met, text, is_aim)


def stalls(_: float) -> None:
    for stall_ms in (100, 400):
        run = feed("rings", 10e6, 2, 1500, stall_ms)
        is_met = run["sealed"] + run["dropped"] == run["sent"] and (run["dropped"] == 0) == (stall_ms == 100)
        text = f"{run['sealed']:.0f} read + {run['dropped']:.0f} dropped, of {run['sent']:.0f}"
        report(f"A stall of {stall_ms} ms at 10 M", is_met, text)
    with probe() as pid:
        os.kill(pid, signal.SIGSTOP)
        try:
            sent = feed("send", VETH_RATE, 1.5, 1500)["sent"]
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(1)
        read, dropped = metric("interface_frames_total"), metric("interface_ring_drops_total")
        text = f"{read:.0f} read + {dropped:.0f} dropped, of {sent:.0f}"
        report("A stopped probe on veth", read + dropped == sent and dropped > 0, text)


def report_tests(measure: str, *command: str) -> None:
    done = subprocess.run(command, capture_output=True, text=True, env={**os.environ, "SOJOURN": SOJOURN})
    is_met = done.returncode == 0 and "skipped" not in done.stdout.lower() and " 0 tests" not in done.stdout
    report(measure, is_met, "the tests pass" if is_met else done.stdout)


def rightness(_: float) -> None:
    pytest = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider"]
    report_tests("A dark fibre or lost link is blindness", *pytest, "tests/system/test_several_interfaces.py")
    report_tests("A stall's time is marked", "build/tests/packet_test", "--gtest_filter=Xdp.*StalledReader*")
    report_tests("The same frames give the same records", "build/tests/packet_test", "--gtest_filter=*TheSameSamples")


def main() -> None:
    parts = {part.__name__: part for part in (rightness, kernel_time, beside_peers, rings, stalls)}
    parser = argparse.ArgumentParser(prog="bench/probe/fast", description=__doc__)
    parser.add_argument("--only", choices=parts, action="append")
    parser.add_argument("--seconds", type=float, default=30, help="of the longest runs; the others are in proportion")
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit(__doc__)
    for setting in Path("/proc/sys/net").glob("ipv6/conf/default/disable_ipv6"):
        setting.write_text("1")
    shape = f"mtu 9000 numtxqueues {os.cpu_count()} numrxqueues {os.cpu_count()}"
    setup = f"link add wire up {shape} type veth peer name tap {shape}\nlink set lo up\nlink set tap up\n"
    subprocess.run(["ip", "-batch", "-"], input=setup, text=True, check=True)
    for name in options.only or parts:
        parts[name](options.seconds)
    sys.exit(1 if misses else 0)


if __name__ == "__main__":
    main()
