"""A tap with a fibre for each direction, made of veth pairs. Live rows must equal the firewall's counters."""

import contextlib
import re
import time
from pathlib import Path

import pytest
from harness import sojourn, wait_for
from namespaces import Firewall, run, west_and_east
from test_probe import metric
from test_real_faults import BARE_SITES, PORT, WEST, Trial, probe, reasons, total

METRICS = "127.0.0.1:9441"
BOTH = ["--interface", "fibre-in", "--interface", "fibre-out"]


class OpticalTap:
    """Copies what east receives to one fibre, and what it sends to the other."""

    def __init__(self, net):
        self.net = net
        self.nft("add table netdev tap")
        for way, hook in (("in", "ingress"), ("out", "egress")):
            net.cable(f"fibre-{way}", "east", f"split-{way}")
            self.nft(f"add chain netdev tap {way} {{ type filter hook {hook} device eth0 priority 0; }}")
            self.light(way)

    def nft(self, command):
        self.net.run("east", "nft", command)

    def light(self, way):
        self.nft(f"add rule netdev tap {way} dup to split-{way}")

    def darken(self, way):
        self.nft(f"flush chain netdev tap {way}")

    def set_link(self, way, state):
        self.net.run("east", "ip", "link", "set", f"split-{way}", state)


@pytest.fixture
def trial(start_cluster):
    with west_and_east() as net, contextlib.ExitStack() as stack:
        yield Trial(net, start_cluster, stack)


def of_fibre(way, name):
    return metric(METRICS, f'interface_{name}{{interface="fibre-{way}"}}')


def assert_blind(trial, reason):
    paths, _ = trial.rows()
    assert total(paths, "lost") == 0
    assert total(paths, "unknown") > 0
    assert (reason, "east-e1") in reasons(paths)


def test_two_fibres_are_one_tap_and_either_can_blind_it(trial):
    tap = OpticalTap(trial.net)
    trial.send_steadily()
    trial.start(BARE_SITES + probe("west-e1") + probe("east-e1"), {"west-e1": "west"})
    trial.cluster.run("east-e1", *BOTH, "--metrics", METRICS)
    trial.ping("east", WEST)

    trial.begin()
    firewall = Firewall("east")
    firewall.drop("dropped", f"udp dport {PORT}", 10)
    time.sleep(1.5)
    firewall.open()
    paths, _ = trial.rows()
    assert (total(paths, "lost"), total(paths, "unknown")) == (firewall.count("dropped"), 0)
    assert total(trial.cluster.rows(src_site="east", state="final"), "delivered") > 0
    assert of_fibre("in", "frames_total") > of_fibre("out", "frames_total") > 0

    trial.begin()
    tap.darken("in")
    wait_for(lambda: of_fibre("in", "silent"))
    time.sleep(3)
    assert (of_fibre("in", "up"), of_fibre("out", "silent")) == (1, 0)
    doctor = sojourn("doctor", *BOTH, "--config", trial.cluster.config, "--name", "east-e1", check=False)
    assert doctor.returncode == 1 and "fibre-in is silent" in doctor.stdout
    tap.light("in")
    assert_blind(trial, "tap_silent")

    # Too brief for any rule of silence.
    trial.begin()
    tap.set_link("in", "down")
    time.sleep(0.05)
    tap.set_link("in", "up")
    assert_blind(trial, "link_down")
    assert sojourn("doctor", *BOTH, check=False).returncode == 0


def as_the_service():
    """A prefix that leaves a command only the capabilities that the probe's unit has."""
    unit = (Path(__file__).parents[2] / "deploy/systemd/sojourn-probe@.service").read_text()
    names = re.search("^CapabilityBoundingSet=(.*)", unit, re.MULTILINE)[1].lower().replace("cap_", "+").split()
    ours = re.search("^Capability bounding set: (.*)", run("setpriv", "--dump"), re.MULTILINE)[1].split(",")
    if lacking := {"setpcap", *(name[1:] for name in names)} - set(ours):
        pytest.skip(f"this machine withholds the capabilities {sorted(lacking)}")
    return ["setpriv", f"--bounding-set=-all,{','.join(names)}"]


def test_ports_that_only_listen_are_read_by_xdp_with_the_services_rights(trial):
    service = as_the_service()
    tap = OpticalTap(trial.net)
    for setting in Path("/proc/sys/net/ipv6/conf").glob("fibre-*/disable_ipv6"):
        setting.write_text("1")
    as_root = sojourn("doctor", *BOTH, check=False).stdout
    if refusal := re.search("since (XDP takes|XDP's rings|/sys does|the kernel refuses|its driver refuses).*", as_root):
        pytest.skip(refusal[0])
    assert as_root.count("is read by XDP") == 2

    trial.send_steadily(size=1200)
    trial.start(BARE_SITES + probe("west-e1") + probe("east-e1"), {"west-e1": "west"})
    process = trial.cluster.run("east-e1", *BOTH, prefix=service)
    trial.ping("east", WEST)
    trial.begin()
    assert run("ip", "link").count(" xdp ") == 2
    firewall = Firewall("east")
    firewall.drop("dropped", f"udp dport {PORT}", 10)
    time.sleep(1)
    firewall.open()
    paths, _ = trial.rows()
    assert (total(paths, "lost"), total(paths, "unknown")) == (firewall.count("dropped"), 0)
    assert all(0 <= row["delay_us"]["min"] < 1000 for row in paths), "both ways of capturing stamp by one clock"

    trial.begin()
    tap.darken("in")
    time.sleep(1)
    tap.light("in")
    assert_blind(trial, "tap_silent")

    process.kill()
    wait_for(lambda: " xdp " not in run("ip", "link"))
