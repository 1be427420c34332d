"""A probe on a thin link, over the kernel's own TCP."""

import struct
import subprocess
import time

import pytest
from harness import wait_for
from known_traffic import TWO_EDGES
from test_faults import drop, own_namespace, port_of  # noqa: F401
from test_probe import free_address, metric, start_stream, write_capture

# Acknowledgements and pings are left out, since they bunch up when a busy machine holds up either end.
LEAST_BYTES = 250


def window_bytes(link_mbps):
    return link_mbps * 1e6 / 8 * 0.01 * 0.1


def metered_cluster(start_cluster, link_mbps, direction, capture, least_bytes=LEAST_BYTES):
    cluster = start_cluster(TWO_EDGES.replace("prefixes", f"link_mbps = {link_mbps}\nprefixes"), collectors=1)
    port = cluster.collectors[0]["address"].split(":")[1]
    wanted = f"{direction} port {port} and greater {least_bytes}"
    cluster.spawn(["tcpdump", "-Z", "root", "-Uilo", "-s64", "-w", capture, wanted], stderr=subprocess.DEVNULL)
    wait_for(capture.exists)
    return cluster, port


def drop_one_in(count, match, least_bytes=LEAST_BYTES):
    """From the first on, and after tcpdump has seen it."""
    rule = f"tcp {match} ip length > {least_bytes} numgen inc mod {count} == 0 drop"
    script = f"table ip lossy {{\nchain in {{\ntype filter hook input priority 0\n{rule}\n}}\n}}"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def segments(capture):
    """The time and length of each, and its ports and sequence number."""
    data, offset, found = capture.read_bytes(), 24, []
    while offset + 16 + 42 <= len(data):
        seconds, micros, held, length = struct.unpack_from("IIII", data, offset)
        found.append((seconds + micros / 1e6, length, data[offset + 16 + 34 : offset + 16 + 42]))
        offset += 16 + held
    return found


def busiest_window(seen):
    return max(sum(length for stamp, length, _ in seen if begin <= stamp < begin + 0.1) for begin, _, _ in seen)


@pytest.mark.deadline
def test_a_resend_has_a_window_to_itself(own_namespace, start_cluster, tmp_path):  # noqa: F811
    cluster, port = metered_cluster(start_cluster, 10, "dst", tmp_path / "reports.pcap")
    drop_one_in(4, f"dport {port}")
    assert cluster.run(cluster.probes[0]["name"], "--read", write_capture(tmp_path / "input.pcap")).wait(120) == 0
    time.sleep(1.5)  # tcpdump takes frames from the kernel once a second.
    seen = segments(tmp_path / "reports.pcap")
    assert len(seen) - len({sequence for _, _, sequence in seen}) >= 3, "too few resends"
    assert busiest_window(seen) <= window_bytes(10)


def test_the_collector_answers_a_handshake_in_pieces(own_namespace, start_cluster, tmp_path):  # noqa: F811
    cluster, port = metered_cluster(start_cluster, 5, "src", tmp_path / "replies.pcap")
    drop_one_in(5, f"sport {port}")
    cluster.run(cluster.probes[0]["name"], "--read", write_capture(tmp_path / "input.pcap"))
    wait_for(lambda: sum(length for _, length, _ in segments(tmp_path / "replies.pcap")) > 1200)
    assert busiest_window(segments(tmp_path / "replies.pcap")) <= window_bytes(5)


def test_a_link_that_losses_keep_behind_sheds_and_catches_up(own_namespace, start_cluster):  # noqa: F811
    cluster = start_cluster(TWO_EDGES.replace("prefixes", "link_mbps = 30\nprefixes"), collectors=1)
    address = free_address()
    start_stream(cluster, cluster.probes[0]["name"], "--metrics", address, burst=18)
    wait_for(lambda: metric(address, "records_sent_total") > 3000)
    drop_one_in(3, f"dport {port_of(cluster, 'c1')}")
    wait_for(lambda: metric(address, "unacknowledged_batches") > 8, 60)
    wait_for(lambda: metric(address, "sampling_halvings") > 0 and metric(address, "unacknowledged_batches") <= 4, 60)


def test_the_thinnest_link_sends_the_backlog_of_30_s_within_60_s(own_namespace, start_cluster):  # noqa: F811
    cluster = start_cluster(TWO_EDGES.replace("prefixes", "link_mbps = 4\nprefixes"), collectors=1)
    address = free_address()
    drop(f"tcp dport {port_of(cluster, 'c1')}")
    start_stream(cluster, cluster.probes[0]["name"], "--metrics", address)
    time.sleep(30)
    drop()
    wait_for(lambda: 0 < metric(address, "unacknowledged_batches") <= 4, 60)
