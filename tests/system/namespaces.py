"""Sites as network namespaces, cabled to one more that routes between them. Nothing in them can reach anything else."""

import contextlib
import ctypes
import json
import socket
import subprocess
from pathlib import Path

import pytest

NUMBERS = {"west": 1, "east": 2, "south": 3}

# Linux gives resets and SYN-ACKs no IP ID. Two within 1 ms cannot be told from copies, and are rightly unknown.
# The range is 32 bits, of which nft takes the upper half.
DISTINCT_IDS = """
table ip ids {
    chain out {
        type filter hook postrouting priority 0;
        ip id 0 ip id set numgen random mod 4294967295
    }
}
"""


def run(*command, **options):
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=True, **options).stdout


def set_namespace(file):
    assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0


class Namespaces:
    """Each is kept alive by a process, so none outlives the test."""

    def __init__(self):
        self.holders = {}

    def add(self, name):
        command = ["unshare", "--net", "sh", "-c", "echo; read _"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holders[name] = holder
        assert holder.stdout.readline()

    def enter(self, name):
        return ["nsenter", f"--net=/proc/{self.holders[name].pid}/ns/net"]

    def run(self, name, *command, **options):
        return run(*self.enter(name), *command, **options)

    @contextlib.contextmanager
    def inside(self, name):
        with open("/proc/thread-self/ns/net") as home, open(f"/proc/{self.holders[name].pid}/ns/net") as other:
            set_namespace(other)
            try:
                yield
            finally:
                set_namespace(home)

    def udp_socket(self, name, address, port=0):
        with self.inside(name):
            made = socket.socket(type=socket.SOCK_DGRAM)
        made.bind((address, port))
        return made

    def cable(self, device, name, far_device):
        """From `device` in `wan` to `far_device` in the namespace `name`."""
        run("ip", "link", "add", "name", device, "type", "veth", "peer", far_device, "netns", self.holders[name].pid)
        for side, end in (("wan", device), (name, far_device)):
            self.run(side, "ethtool", "-K", end, "tso", "off", "gso", "off", "gro", "off")
            self.run(side, "ethtool", "-K", end, "tx-udp-segmentation", "off")
            self.run(side, "ip", "link", "set", "dev", end, "up")

    def add_site(self, side):
        self.add(side)
        self.cable(side, side, "eth0")
        subnet = f"10.{NUMBERS[side]}.0"
        run("ip", "address", "add", f"{subnet}.254/24", "dev", side)
        self.run(side, "ip", "address", "add", f"{subnet}.1/24", "dev", "eth0")
        self.run(side, "ip", "route", "add", "default", "via", f"{subnet}.254")
        self.run(side, "nft", "-f", "-", input=DISTINCT_IDS)

    def close(self):
        for holder in self.holders.values():
            holder.communicate()


@contextlib.contextmanager
def west_and_east():
    """The test itself moves into `wan`, where the cluster and the probes then run."""
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip("cannot make network namespaces")
    with contextlib.closing(Namespaces()) as net:
        net.add("wan")
        with net.inside("wan"):
            run("ip", "link", "set", "lo", "up")
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            net.add_site("west")
            net.add_site("east")
            yield net


class Firewall:
    """Drops frames as they leave `wan` by one device, and counts them.

    A capture socket still sees what an ingress hook drops, so the loss is at egress, between the two taps.
    """

    def __init__(self, device):
        self.table = "netdev", device.replace("-", "_")
        run("nft", "add", "table", *self.table)
        run("nft", "add", "chain", *self.table, "out", f'{{ type filter hook egress device "{device}" priority 0; }}')

    def drop(self, counter, match, percent=100):
        run("nft", "add", "counter", *self.table, counter)
        luck = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        run("nft", "add", "rule", *self.table, "out", f"{match} {luck} counter name {counter} drop")

    def open(self):
        run("nft", "flush", "chain", *self.table, "out")

    def count(self, counter):
        return json.loads(run("nft", "--json", "list", "counter", *self.table, counter))["nftables"][-1]["counter"][
            "packets"
        ]
