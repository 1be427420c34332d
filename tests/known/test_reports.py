"""Open bugs in what reports cost. journal/bugs/index.md explains the numbers."""

import collections
import ctypes
import fcntl
import re
import select
import struct
import subprocess
import time
from pathlib import Path

import pytest
from harness import wait_for
from known_traffic import TWO_EDGES
from test_faults import CLONE_NEWNET, drop, kill, own_namespace, port_of  # noqa: F401
from test_probe import PCAP_HEADER, free_address, metric, record, start_stream, write_capture
from test_thin_link import busiest_window, drop_one_in, metered_cluster, segments, window_bytes


def test_k84_a_small_probes_record_takes_under_10_bytes(start_cluster):
    cluster = start_cluster(re.sub(r"one_in = \d+", "one_in = 16", TWO_EDGES), collectors=1)
    address = free_address()
    probe = cluster.run(cluster.probes[0]["name"], "--read", "-", "--metrics", address, stdin=subprocess.PIPE)
    probe.stdin.write(PCAP_HEADER)
    totals = []
    for _ in range(2):
        for _ in range(500):
            probe.stdin.write(b"".join(record(time.time(), time.time_ns()) for _ in range(20)))
            probe.stdin.flush()
            time.sleep(0.01)
        totals.append([metric(address, name) for name in ("wire_bytes_sent_total", "records_sent_total")])
    wire_bytes, records = (after - before for before, after in zip(*totals))
    assert wire_bytes / records < 10


def test_k83_a_collector_behind_a_measured_link_catches_up_within_1_percent(
    own_namespace, start_cluster, tmp_path  # noqa: F811
):
    site = re.search(r'name = "(\w+)"', TWO_EDGES)[1]
    behind = f'[[collector]]\nname = "c1"\naddress = "127.0.0.1:7441"\nsite = "{site}"\n'
    others = "".join(f'[[collector]]\nname = "c{n}"\naddress = "127.0.0.1:744{n}"\n' for n in (2, 3))
    cluster = start_cluster(TWO_EDGES.replace("prefixes", "link_mbps = 200\nprefixes") + behind + others)
    for probe in [cluster.run(one["name"], "--read", write_capture(tmp_path / one["name"])) for one in cluster.probes]:
        probe.wait(60)
    wait_for(lambda: cluster.rows(state="final"))

    kill(cluster, "c1", empty_disk=True)
    capture = tmp_path / "copies.pcap"
    port = cluster.process("c1")["address"].split(":")[1]
    cluster.spawn(["tcpdump", "-Z", "root", "-Uilo", "-s64", "-w", capture, f"dst port {port}"])
    wait_for(capture.exists)
    cluster.run("c1")
    time.sleep(5)
    assert busiest_window(segments(capture)) <= window_bytes(200)


@pytest.mark.shows_by_chance
def test_probes_10_heavy_loss_keeps_the_thinnest_link_within_1_percent(
    own_namespace, start_cluster, tmp_path  # noqa: F811
):
    cluster, port = metered_cluster(start_cluster, 4, "dst", tmp_path / "reports.pcap", least_bytes=0)
    drop_one_in(5, f"dport {port}", least_bytes=0)
    drop_one_in(4, f"sport {port}", least_bytes=0)
    start_stream(cluster, cluster.probes[0]["name"])
    time.sleep(20)
    assert busiest_window(segments(tmp_path / "reports.pcap")) <= window_bytes(4)


def open_tunnel(address, chains):
    tunnel = open("/dev/net/tun", "r+b", buffering=0)
    tunsetiff, tun_without_header = 0x400454CA, 0x1001
    fcntl.ioctl(tunnel, tunsetiff, struct.pack("16sH", b"way", tun_without_header))
    script = f"""ip link set lo up; ip address add {address}/24 dev way; ip link set way up
        echo 1 > /proc/sys/net/ipv4/conf/way/route_localnet; nft 'table ip way {{ {chains} }}'"""
    subprocess.run(["sh", "-ec", script], check=True)
    return tunnel


def move_behind_a_tunnel():
    """Moves this thread to another new namespace, whose loopback leads to the last one's. Returns the two ends."""
    old = open_tunnel("10.9.0.1", "chain in { type nat hook prerouting priority -100; dnat to 127.0.0.1; };")
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    redirect = "chain out { type nat hook output priority -100; dnat to 10.9.0.1; };"
    return old, open_tunnel("10.9.0.2", redirect + "chain on { type nat hook postrouting priority 100; masquerade; };")


@pytest.mark.shows_by_chance
def test_probes_10_losses_during_a_repair_are_resent_apart(own_namespace, start_cluster):  # noqa: F811
    """A way of 600 ms loses a chunk, its resend and the next chunk. This passes unless the machine holds things up."""
    cluster = start_cluster(TWO_EDGES.replace("prefixes", "link_mbps = 10\nprefixes"), collectors=1)
    collector, probe = move_behind_a_tunnel()
    start_stream(cluster, cluster.probes[0]["name"], burst=8)
    under_way, chunks, resends, to_lose, end = collections.deque(), [], 0, {40}, time.time() + 25
    with collector, probe:
        while time.time() < end:
            for sender in select.select([collector, probe], [], [], 0.001)[0]:
                packet = sender.read(2048)
                if sender is probe and len(packet) > 250:
                    is_resend = any(sequence == packet[20:28] for _, _, sequence in chunks)
                    chunks.append((time.time(), len(packet) + 14, packet[20:28]))
                    if is_resend and len(chunks) > 40 and (resends := resends + 1) == 1:
                        to_lose = {len(chunks), len(chunks) + 1}
                    if len(chunks) in to_lose:
                        continue
                under_way.append((time.time() + 0.3, collector if sender is probe else probe, packet))
            while under_way and under_way[0][0] <= time.time():
                _, receiver, packet = under_way.popleft()
                receiver.write(packet)
    assert resends >= 3
    assert busiest_window(chunks) <= window_bytes(10)


@pytest.mark.parametrize("link_mbps", [5, 10])
@pytest.mark.shows_by_chance
def test_thin_8_brief_cuts_keep_every_segment_within_1_percent(
    own_namespace, start_cluster, tmp_path, link_mbps  # noqa: F811
):
    """At 10 Mb/s this mostly passes, with room for one more acknowledgement."""
    cluster = start_cluster(TWO_EDGES.replace("prefixes", f"link_mbps = {link_mbps}\nprefixes"))
    ports = [port_of(cluster, one["name"]) for one in cluster.collectors]
    # The probe alone dials from this range, since the collectors are connected already.
    wait_for(lambda: all(one["reachable"] for one in cluster.get("status")["collectors"]))
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("61000 65000")
    capture = tmp_path / "reports.pcap"
    wanted = f"src portrange 61000-65000 and dst port ({' or '.join(ports)})"
    cluster.spawn(["tcpdump", "-Z", "root", "-Uilo", "-s64", "-w", capture, wanted])
    wait_for(capture.exists)
    start_stream(cluster, cluster.probes[0]["name"], burst=5)
    time.sleep(6)
    for length in (0.1, 0.3, 0.5, 0.7, 0.9, 1.5, 2.5):
        for end in ("sport", "dport"):
            drop_one_in(1, f"{end} 61000-65000", least_bytes=0)
        time.sleep(length)
        drop()
        time.sleep(0.7)
    time.sleep(3)
    assert busiest_window(segments(capture)) <= window_bytes(link_mbps)


@pytest.mark.shows_by_chance
def test_thin_2_a_hold_up_of_7_s_leaves_no_seconds_behind(own_namespace, start_cluster):  # noqa: F811
    """Resends on a long way cause such hold-ups by chance. Here it is made by dropping the reports."""
    cluster = start_cluster(TWO_EDGES.replace("prefixes", "link_mbps = 30\nprefixes"), collectors=1)
    address = free_address()
    start_stream(cluster, cluster.probes[0]["name"], "--metrics", address, burst=18)
    wait_for(lambda: metric(address, "records_sent_total") > 3000)
    drop_one_in(1, f"dport {port_of(cluster, 'c1')}")
    time.sleep(7)
    drop()
    time.sleep(10)
    assert metric(address, "unacknowledged_batches") <= 4
