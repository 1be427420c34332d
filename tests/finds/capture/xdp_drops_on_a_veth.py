#!/usr/bin/python3 -B
# bug: capture-5, slow
"""A router mirrors real TCP into a veth for each direction, and the far probe reads them by XDP, the default.

The XDP program gives a veth a receive ring of 256 frames, which bursts overflow. Only the peer's tx_dropped shows it.
The receiving host gets every packet. --control gives --no-xdp.
"""
import os
import sys
import time

from rig.veth_probes import CONTROL, main, network, reasons, sh, total

SINK = """
import socket
import threading
server = socket.create_server(("", 5001))
def drain(peer):
    while peer.recv(1 << 20): pass
while True: threading.Thread(target=drain, args=(server.accept()[0],)).start()
"""
SOURCE = """
import os
import socket
import time
peer = socket.socket()
peer.connect(("10.2.0.1", 5001))
end = time.time() + 25
while time.time() < end:
    data = os.urandom(1_000_000)
    time.sleep(0.1 - time.time() % 0.1)
    peer.sendall(data)
"""


def counters(prefix, device):
    line = next(
        line for line in sh(f"{prefix} cat /proc/net/dev").splitlines() if line.strip().startswith(device + ":")
    )
    return list(map(int, line.split(":")[1].split()))


def test(rig):
    rig.up(network(16))
    sh("echo 1 > /proc/sys/net/ipv4/ip_forward")
    hosts = {}
    for n, tap in ((1, "a"), (2, "b")):
        rig.tap(f"{tap}-ingress"), rig.tap(f"{tap}-egress")
        pid = rig.spawn(["unshare", "-n", "sleep", "200"], "hosts").pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.05)
        host = hosts[n] = f"nsenter -t {pid} -n"
        sh(
            f"""set -e
            ip link add r{n} type veth peer name eth netns {pid}; ip addr add 10.{n}.0.254/24 dev r{n}; ip link set r{n} up
            {host} ip addr add 10.{n}.0.1/24 dev eth; {host} ip link set eth up; {host} ip route add default via 10.{n}.0.254
            tc qdisc add dev r{n} clsact
            for way in ingress egress; do
              ethtool -K {tap}-$way-in tso off gso off
              tc filter add dev r{n} $way u32 match u32 0 0 action mirred egress mirror dev {tap}-$way-in
            done"""  # noqa: E501
        )
    rig.probe("a1", "--interface", "a-ingress", "--interface", "a-egress", "--no-xdp")
    rig.probe("b1", "--interface", "b-ingress", "--interface", "b-egress", *(["--no-xdp"] if CONTROL else []))
    rig.spawn(hosts[2].split() + [sys.executable, "-c", SINK], "hosts")
    for probe in rig.probes:
        rig.await_log(probe, "reporting to")
    time.sleep(1)
    rig.start = int(time.time()) + 1
    for source in [rig.spawn(hosts[1].split() + [sys.executable, "-c", SOURCE], "hosts") for _ in range(2)]:
        assert source.wait() == 0, rig.log("hosts")
    rows = rig.rows(rig.start + 1, rig.start + 20)
    got = total(rows)
    dropped = sum(c[3] + c[11] for c in (counters("", "r1"), counters("", "r2"), counters(hosts[2], "eth")))
    assert dropped == 0, "the network itself dropped packets"
    return got["lost"] > 0 or got["delivered"] < 5000, (
        f"the network lost nothing, and the far tap's ring refused {counters('', 'b-egress-in')[11]} frames; "
        f"final rows say {got}, "
        f"{reasons(rows)}"
    )


main(test)
