"""Real programs talk across two network namespaces, with a live probe on each side of a lossy link."""

import signal
import subprocess
import time

import pytest
from harness import SOJOURN, sojourn, wait_for
from known_traffic import TWO_EDGES
from namespaces import Firewall, run, west_and_east

SIDES = "west", "east"


@pytest.fixture
def net():
    with west_and_east() as namespaces:
        yield namespaces


def send_traffic(net, cluster):
    server = cluster.spawn([*net.enter("east"), "iperf3", "--server", "--forceflush"], stdout=subprocess.PIPE)
    assert server.stdout.readline()
    for mode in (["--bitrate", "40M"], ["--udp", "--bitrate", "20M", "--length", "1200"]):
        # iperf3 gives up if its one UDP greeting is dropped. Those packets must be counted all the same.
        client = [*net.enter("west"), "iperf3", "--client", "10.2.0.1", "--time", "2", *mode]
        subprocess.run(["timeout", "10", *client], capture_output=True)
    server.terminate()
    net.run("west", "ping", "-q", "-c", "300", "-i", "0.005", "-W", "1", "10.2.0.1")


def test_reported_loss_equals_the_firewalls_counter(net, start_cluster):
    cluster = start_cluster(TWO_EDGES)
    for side in SIDES:
        cluster.run(f"{side}-e1", "--interface", side)
    # Steady pings keep both taps from falling silent between programs, and show when both probes are running.
    pinger = cluster.spawn([*net.enter("east"), "ping", "-q", "-i", "0.01", "10.1.0.1"], stdout=subprocess.DEVNULL)

    def final_rows(**parameters):
        return cluster.rows(segment="wan", state="final", **parameters)

    wait_for(lambda: any(row["delivered"] and not row["unknown_because"] for row in final_rows()))
    start = int(time.time())
    firewalls = {side: Firewall(side) for side in SIDES}
    for firewall in firewalls.values():
        firewall.drop("dropped", "meta protocol ip", 2)
    send_traffic(net, cluster)
    for firewall in firewalls.values():
        firewall.open()
    end = int(time.time()) + 1

    wait_for(lambda: len(final_rows(start=start, end=end)) == 2 * (end - start))
    pinger.terminate()
    for destination in SIDES:
        rows = final_rows(start=start, end=end, dst_site=destination)
        assert sum(row["lost"] for row in rows) == firewalls[destination].count("dropped") > 0, [
            row["unknown_because"] for row in rows
        ]
        assert sum(row["unknown"] for row in rows) == 0
        assert all(row["delay_us"]["min"] > -row["delay_us"]["error_bound"] for row in rows)
    assert {row["flow"]["proto"] for row in cluster.rows("flows", start=start, end=end)} >= {1, 6}


def test_doctor_passes_a_good_tap_and_prints_the_fixes_for_a_bad_one(net, start_cluster):
    cluster = start_cluster(TWO_EDGES)
    cluster.spawn([*net.enter("east"), "ping", "-q", "-i", "0.01", "10.1.0.1"], stdout=subprocess.DEVNULL)
    probe = ["--config", cluster.config, "--name", "west-e1", "--secrets", cluster.dir / "secrets"]
    command = ["doctor", "--interface", "west", *probe]
    for collector in cluster.collectors:
        command += ["--collector", f"{collector['name']}={collector['address']}"]
    assert {line.split()[0] for line in sojourn(*command).stdout.splitlines()} == {"ok"}

    run("ethtool", "-K", "west", "gro", "on")
    cluster.signal("c2", signal.SIGKILL)
    done = sojourn(*command, check=False)
    assert done.returncode == 1
    assert "ethtool -K west gro off" in done.stdout
    assert "FAIL  collector  c2 at" in done.stdout


def test_a_missing_privilege_or_interface_is_named(net):
    unprivileged = ["setpriv", "--bounding-set=-net_raw", SOJOURN, "doctor", "--interface", "west"]
    done = subprocess.run(unprivileged, capture_output=True, text=True)
    assert done.returncode == 1 and "CAP_NET_RAW" in done.stdout
    assert 'no interface named "north"' in sojourn("doctor", "--interface", "north", check=False).stdout
