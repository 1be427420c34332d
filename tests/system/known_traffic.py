"""Two sites and traffic so regular that a test can state every figure."""

import socket
import struct

from harness import wait_for

START = 1_767_225_600
SECONDS = 20
PER_SECOND = 50
DELAY_US = 12_000
NORTH = "Tromsø <1>"

NETWORK = f"""
sampling.one_in = 1
matching.loss_wait_ms = 500
site = [{{name = "{NORTH}", prefixes = ["10.2.0.0/16", "2001:db8:2::/48"]}},
        {{name = "ops", prefixes = ["10.1.0.0/16", "2001:db8:1::/48"]}}]
watch = [{{name = "telecommand", dst_port = 7001}}]
sla = [{{carrier = "Blue", max_loss_percent = 1, max_p99_delay_ms = 20}}]

[[probe]]
name = "north-h1"
site = "{NORTH}"
position = "handoff"
carrier = "Blue"
clock = {{source = "declared", max_error_us = 5}}

[[probe]]
name = "ops-h1"
site = "ops"
position = "handoff"
clock = {{source = "declared", max_error_us = 5}}
"""

TWO_EDGES = """
[sampling]
one_in = 1

[[site]]
name = "west"
prefixes = ["10.1.0.0/16"]

[[site]]
name = "east"
prefixes = ["10.2.0.0/16"]

[[probe]]
name = "west-e1"
site = "west"
position = "edge"
clock = { source = "declared", max_error_us = 25 }

[[probe]]
name = "east-e1"
site = "east"
position = "edge"
clock = { source = "declared", max_error_us = 25 }
"""


def datagram(src, dst, dst_port, number):
    udp = struct.pack("!HHHHQ", 5000, dst_port, 16, 0, number)
    if ":" in src:
        addresses = socket.inet_pton(socket.AF_INET6, src) + socket.inet_pton(socket.AF_INET6, dst)
        return struct.pack("!IHBB", 6 << 28, len(udp), 17, 64) + addresses + udp
    addresses = socket.inet_aton(src) + socket.inet_aton(dst)
    return struct.pack("!BBHHHBBH", 0x45, 46 << 2, 20 + len(udp), number, 0, 64, 17, 0) + addresses + udp


def capture(at_ops, start=START):
    """An IPv4 flow to port 7001 that loses every tenth packet, and an IPv6 flow that loses none.

    Local traffic keeps both taps busy for some seconds before and after.
    """
    frames = []
    for tick in range(-5 * PER_SECOND, (SECONDS + 5) * PER_SECOND):
        micros = start * 10**6 + tick * 10**6 // PER_SECOND + 1000
        frames.append((micros, datagram("192.0.2.1", "192.0.2.2", 9, tick % 65536)))
        if 0 <= tick < SECONDS * PER_SECOND:
            micros += DELAY_US if at_ops else 0
            frames.append((micros, datagram("2001:db8:2::7", "2001:db8:1::9", 443, tick)))
            if not at_ops or tick % 10:
                frames.append((micros, datagram("10.2.0.7", "10.1.4.9", 7001, tick)))
    records = (
        struct.pack("<IIII", *divmod(micros, 10**6), len(frame), len(frame)) + frame for micros, frame in frames
    )
    return struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101) + b"".join(records)


def play(cluster, start=START):
    """Returns once all of the traffic is final."""
    probes = []
    for name in ("north-h1", "ops-h1"):
        file = cluster.dir.parent / f"{name}.pcap"
        file.write_bytes(capture(at_ops=name == "ops-h1", start=start))
        probes.append(cluster.run(name, "--read", file))
    assert [probe.wait(60) for probe in probes] == [0, 0]
    window = {"start": start, "end": start + SECONDS, "state": "final", "segment": "wan", "src_site": NORTH}
    for collector in range(len(cluster.collectors)):
        wait_for(lambda: len(cluster.rows(collector=collector, **window)) == SECONDS)
