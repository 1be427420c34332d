"""Open bugs in what reports cost. journal/bugs/index.md explains the numbers."""

import re
import subprocess
import time
from pathlib import Path

import pytest
from harness import wait_for
from known_traffic import TWO_EDGES
from test_faults import drop, kill, own_namespace, port_of  # noqa: F401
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


def test_probes_10_heavy_loss_keeps_the_thinnest_link_within_1_percent(
    own_namespace, start_cluster, tmp_path  # noqa: F811
):
    cluster, port = metered_cluster(start_cluster, 4, "dst", tmp_path / "reports.pcap", least_bytes=0)
    drop_one_in(5, f"dport {port}", least_bytes=0)
    drop_one_in(4, f"sport {port}", least_bytes=0)
    start_stream(cluster, cluster.probes[0]["name"])
    time.sleep(20)
    assert busiest_window(segments(tmp_path / "reports.pcap")) <= window_bytes(4)


@pytest.mark.parametrize("link_mbps", [5, 10])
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


def test_thin_2_a_hold_up_of_7_s_leaves_no_seconds_behind(own_namespace, start_cluster):  # noqa: F811
    """Resends on a long way cause such hold-ups by chance. Here it is made by dropping the reports."""
    cluster = start_cluster(TWO_EDGES.replace("prefixes", "link_mbps = 30\nprefixes"), collectors=1)
    address = free_address()
    start_stream(cluster, cluster.probes[0]["name"], "--metrics", address, burst=18)
    wait_for(lambda: metric(address, "records_sent_total") > 3000)
    drop_one_in(1, f"dport {port_of(cluster, 'c1')}")
    time.sleep(7)
    drop()
    wait_for(lambda: metric(address, "unacknowledged_batches") <= 4, 10)
