"""Networks that can mislead a matcher, built from the kernel's own parts. Live rows must equal its counters."""

import contextlib
import itertools
import json
import queue
import socket
import struct
import subprocess
import threading
import time

import pytest
from harness import wait_for
from known_traffic import TWO_EDGES
from namespaces import NUMBERS, Firewall, run, west_and_east
from players import final_rows
from taps import S

WEST, EAST = "10.1.0.1", "10.2.0.1"
PORT = 7000
IPV4 = 0x0800
LLDP = bytes.fromhex("0180c200000e 020000000009 88cc 020704020000000009 04050565746830 06020078").ljust(60, b"\0")


def site(name):
    return f'[[site]]\nname = "{name}"\nprefixes = ["10.{NUMBERS[name]}.0.0/16"]\n'


def probe(name, carrier=None):
    place = f'position = "handoff"\ncarrier = "{carrier}"' if carrier else 'position = "edge"'
    clock = '{ source = "declared", max_error_us = 25 }'
    return f'[[probe]]\nname = "{name}"\nsite = "{name.split("-")[0]}"\n{place}\nclock = {clock}\n'


BARE_SITES = "[sampling]\none_in = 1\n" + site("west") + site("east")


class Trial:
    """Traffic runs until the test is over, so that no tap falls silent in the seconds that are checked."""

    def __init__(self, net, start_cluster, stack):
        self.net, self.start_cluster, self.stack = net, start_cluster, stack
        self.stopping = threading.Event()
        self.numbers = itertools.count()
        # With no listener, each datagram would be answered by ICMP.
        self.sink = stack.enter_context(net.udp_socket("east", "0.0.0.0", PORT))

    def repeat(self, gap_s, action):
        def work():
            while not self.stopping.wait(gap_s):
                # A firewall's drop can come back to the sender as an error.
                with contextlib.suppress(OSError):
                    action()

        thread = threading.Thread(target=work)
        thread.start()
        self.stack.callback(thread.join)
        self.stack.callback(self.stopping.set)

    def payload(self, size=100):
        return struct.pack("!Q", next(self.numbers)).ljust(size, b"\0")

    def send_steadily(self, source=WEST, flows=1, size=100):
        senders = itertools.cycle([self.stack.enter_context(self.net.udp_socket("west", source)) for _ in range(flows)])
        self.repeat(0.005, lambda: next(senders).sendto(self.payload(size), (EAST, PORT)))

    def ping(self, side, address):
        self.cluster.spawn([*self.net.enter(side), "ping", "-q", "-i", "0.01", address], stdout=subprocess.DEVNULL)

    def wire(self, device, protocol=0):
        made = self.stack.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0))
        made.bind((device, protocol))
        return made

    def start(self, network, interfaces):
        self.cluster = self.start_cluster(network)
        for name, interface in interfaces.items():
            self.cluster.run(name, "--interface", interface)

    def start_edges(self):
        self.start(TWO_EDGES, {"west-e1": "west", "east-e1": "east"})
        self.ping("east", WEST)

    def begin(self):
        """Waits until every probe is reporting, and then for a second to begin."""
        wait_for(lambda: all(one["reported_through"] for one in self.cluster.get("status")["probes"]))
        wait_for(lambda: any(row["delivered"] for row in self.cluster.rows(src_site="west", state="final")))
        self.since = (int(time.time()) + 1) * S
        time.sleep(self.since / S - time.time() + 0.01)

    def rows(self, segment="wan"):
        """The path rows and the flow rows from west to east, since begin()."""
        rows = final_rows(self.cluster, self.since, time.time_ns())
        rows = [row for row in rows if (row["src_site"], row["dst_site"], row["segment"]) == ("west", "east", segment)]
        return [row for row in rows if not row["flow"]], [row for row in rows if row["flow"]]


@pytest.fixture
def trial(start_cluster):
    with west_and_east() as net, contextlib.ExitStack() as stack:
        yield Trial(net, start_cluster, stack)


def total(rows, count):
    return sum(row[count] for row in rows)


def reasons(rows):
    return {(cause["reason"], cause["probe"]) for row in rows for cause in row["unknown_because"]}


def split(flow_rows, field, value):
    """The rows of the flows that have this value, and the rest."""
    return ([row for row in flow_rows if (row["flow"][field] == value) == wanted] for wanted in (True, False))


def test_a_traceroute_is_not_loss(trial):
    # `wan` stands for three routers in a row.
    run("nft", "add table ip hops; add chain ip hops in { type filter hook prerouting priority 0; }")
    run("nft", "add rule ip hops in ip ttl 2-3 ip ttl set 1")
    trial.send_steadily()
    trial.start_edges()
    trial.begin()
    firewall = Firewall("east")
    firewall.drop("dropped", f"udp dport {PORT}", 5)
    with trial.net.udp_socket("west", WEST) as tracer:
        for number in range(90):
            tracer.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 1 + number % 3)
            tracer.sendto(trial.payload(32), (EAST, 33434 + number))
            time.sleep(0.03)
        traced_from = tracer.getsockname()[1]
    firewall.open()

    paths, flows = trial.rows()
    traced, others = split(flows, "src_port", traced_from)
    assert total(paths, "lost") == firewall.count("dropped") > 0
    assert (total(traced, "unknown"), total(others, "unknown")) == (90, 0)
    assert {reason for reason, _ in reasons(paths)} == {"ttl_expired"}


@pytest.mark.parametrize("fragment, percent", [("== 0x20b9", 20), ("== 0x0172", 100)], ids=["middle", "last"])
def test_a_datagram_that_loses_a_later_fragment_is_lost(trial, fragment, percent):
    trial.send_steadily(size=3500)
    trial.start_edges()
    trial.begin()
    firewall = Firewall("east")
    firewall.drop("dropped", f"ip frag-off & 0x3fff {fragment}", percent)
    time.sleep(2)
    firewall.open()

    paths, _ = trial.rows()
    assert total(paths, "lost") == firewall.count("dropped") > 0
    assert total(paths, "unknown") == total(paths, "duplicates") == 0


def test_a_lost_mirror_is_unknown_though_its_host_goes_on_sending_lldp(trial):
    net = trial.net
    net.cable("mirror", "east", "span")
    net.cable("standby", "east", "idle")
    net.run(
        "east", "nft", "add table netdev t; add chain netdev t in { type filter hook ingress device eth0 priority 0; }"
    )
    net.run("east", "nft", "add chain netdev t spare { type filter hook ingress device eth0 priority 1; }")
    # The partner's own circuit carries only a routing protocol's hellos.
    net.run("east", "nft", "add rule netdev t spare ip saddr 10.2.0.254 dup to idle")
    mirror = "add rule netdev t in dup to span"
    net.run("east", "nft", mirror)
    hellos = trial.stack.enter_context(net.udp_socket("wan", "10.2.0.254"))
    trial.repeat(0.02, lambda: hellos.sendto(trial.payload(), (EAST, PORT)))
    own_port = trial.wire("mirror")
    trial.repeat(1, lambda: own_port.send(LLDP))
    trial.send_steadily()
    network = BARE_SITES + probe("west-e1") + probe("east-h1", "Red") + probe("east-h2", "Blue")
    trial.start(network, {"west-e1": "west", "east-h1": "mirror", "east-h2": "standby"})

    trial.begin()
    firewall = Firewall("east")
    firewall.drop("dropped", f"ip saddr {WEST}", 5)
    time.sleep(2)
    firewall.open()
    paths, _ = trial.rows()
    assert (total(paths, "lost"), total(paths, "unknown")) == (firewall.count("dropped"), 0)

    trial.begin()
    net.run("east", "nft", "flush chain netdev t in")
    time.sleep(10)
    net.run("east", "nft", mirror)
    paths, _ = trial.rows()
    assert total(paths, "lost") == 0
    assert sum(row["unknown"] == row["sent"] > 0 for row in paths) >= 9
    assert reasons(paths) == {("tap_silent", "east-h1")}


def lay_carrier(trial, name, delay_s):
    """A circuit with a tap at each end. The delay is made here, since not every kernel has netem."""
    for end in ("near", "far"):
        trial.net.cable(f"{name}-{end}", "wan", f"{name}-{end}-tap")
    near, far = trial.wire(f"{name}-near-tap", IPV4), trial.wire(f"{name}-far")
    near.settimeout(0.1)
    on_the_way = queue.SimpleQueue()

    def deliver():
        with contextlib.suppress(queue.Empty):
            frame, entered = on_the_way.get(timeout=0.1)
            time.sleep(max(0, entered + delay_s - time.monotonic()))
            far.send(frame)

    trial.repeat(0, lambda: on_the_way.put((near.recv(2000), time.monotonic())))
    trial.repeat(0, deliver)


def test_each_of_two_carriers_answers_for_its_own_copy(trial):
    carriers = {"red": 0.025, "blue": 0.010}
    network, interfaces = BARE_SITES, {}
    for name, delay_s in carriers.items():
        lay_carrier(trial, name, delay_s)
        for side, end in (("west", "near"), ("east", "far")):
            network += probe(f"{side}-{name}", name)
            interfaces[f"{side}-{name}"] = f"{name}-{end}-tap"
    run("nft", "add table netdev t; add chain netdev t in { type filter hook ingress device west priority 0; }")
    run("nft", f"add rule netdev t in ip daddr {EAST} dup to red-near dup to blue-near")
    trial.send_steadily()
    trial.start(network, interfaces)
    trial.begin()
    time.sleep(1)
    firewall = Firewall("red-far")
    firewall.drop("dropped", "ether type ip", 20)
    time.sleep(3)
    firewall.open()

    paths, _ = trial.rows()
    red, blue = ([row for row in paths if row["from"] == f"west-{name}"] for name in carriers)
    assert total(red, "lost") == firewall.count("dropped") > 0
    assert total(blue, "lost") == total(paths, "unknown") == total(paths, "duplicates") == 0
    least_red, least_blue = (min(row["delay_us"]["min"] for row in rows) for rows in (red, blue))
    assert 10_000 <= least_blue < 25_000 <= least_red

    last = max(row["time"] for row in paths)
    whole = [row for row in trial.rows("end_to_end")[0] if row["time"] <= last]
    assert total(whole, "lost") == total(whole, "unknown") == 0
    # The two copies of a packet may fall on either side of the first second's start, or the last one's end.
    assert total(whole, "sent") == pytest.approx(total(blue, "sent"), abs=2)


def test_an_outage_beside_nat_is_loss_whether_or_not_a_flow_is_translated(trial):
    translated = "10.1.0.2"
    trial.net.run("west", "ip", "address", "add", f"{translated}/24", "dev", "eth0")
    run("nft", "add table ip t; add chain ip t out { type nat hook postrouting priority 100; }")
    run("nft", f"add rule ip t out ip saddr {translated} snat to 10.1.0.200")
    trial.send_steadily(flows=50)
    trial.send_steadily(translated, flows=50)
    trial.start_edges()
    trial.begin()
    time.sleep(2)
    firewall = Firewall("east")
    firewall.drop("hidden", "ip saddr 10.1.0.200")
    firewall.drop("plain", f"ip saddr {WEST}")
    time.sleep(1.5)
    firewall.open()
    time.sleep(1)

    hidden, plain = split(trial.rows()[1], "src", translated)
    assert total(plain, "lost") == firewall.count("plain") > 0
    assert total(plain, "unknown") == 0
    assert total(hidden, "lost") == firewall.count("hidden") > 0
    assert total(hidden, "unknown") == 0


def test_a_subnet_that_moves_before_the_network_file_is_named_and_is_not_loss(trial):
    net, mover = trial.net, "10.2.9.1"
    net.add_site("south")
    for side in ("east", "south"):
        net.run(side, "ip", "address", "add", f"{mover}/32", "dev", "eth0")
    run("ip", "route", "add", "10.2.9.0/24", "via", EAST)
    trial.send_steadily()
    trial.start(TWO_EDGES + site("south") + probe("south-e1"), {f"{side}-e1": side for side in NUMBERS})
    for side, address in (("east", WEST), ("south", WEST), ("west", mover)):
        trial.ping(side, address)
    trial.begin()
    firewall = Firewall("east")
    firewall.drop("dropped", f"ip daddr {EAST}", 5)
    time.sleep(1.5)
    run("ip", "route", "replace", "10.2.9.0/24", "via", "10.3.0.1")
    time.sleep(4)
    firewall.open()

    moved, others = split(trial.rows()[1], "dst", mover)
    assert total(moved, "lost") == 0 < total(moved, "delivered")
    assert {reason for reason, _ in reasons(moved)} == {"address_moved"}
    assert (total(others, "lost"), total(others, "unknown")) == (firewall.count("dropped"), 0), reasons(others)
    wait_for(lambda: "10.2.9." in json.dumps(trial.cluster.get("status")), 20)
