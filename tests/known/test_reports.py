"""Open bugs in what reports cost. journal/index.md explains the numbers."""

import re
import subprocess
import time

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


def test_the_thinnest_link_sends_the_backlog_of_30_s_within_60_s(own_namespace, start_cluster):  # noqa: F811
    cluster = start_cluster(TWO_EDGES.replace("prefixes", "link_mbps = 4\nprefixes"), collectors=1)
    address = free_address()
    drop(f"tcp dport {port_of(cluster, 'c1')}")
    start_stream(cluster, cluster.probes[0]["name"], "--metrics", address)
    time.sleep(30)
    drop()
    wait_for(lambda: 0 < metric(address, "unacknowledged_batches") <= 4, 60)
