"""Real hosts and a real Linux NAT in namespaces. Each name in brackets is a bridge, mirrored to the probe of that name.

    a 10.1.0.1 ---(a-e)--- nat 198.51.1.1 ---(a-h)--- wan ---(b-h)--- b 10.2.0.1
"""
import json
import sys
import time

from rig.sampled_sites import network, sh, wait_for

PROBES = ("a-e", "a-h", "b-h")

# Arguments: source address, target address, port, datagrams in each 20 ms.
SENDER = """
import os
import socket
import sys
import time
sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sock.bind((sys.argv[1], 0))
for _ in range(50 * 200):
    time.sleep(0.02)
    for _ in range(int(sys.argv[4])):
        sock.sendto(os.urandom(100), (sys.argv[2], int(sys.argv[3])))
"""
ECHO = """
import socket
sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sock.bind(("", 7000))
while True:
    sock.sendto(*sock.recvfrom(65535))
"""


def python(cluster, space, code, *arguments):
    return cluster.spawn(f"host-{space}", "ip", "netns", "exec", space, sys.executable, "-S", "-c", code, *arguments)


def nft(space, text):
    return sh("ip", "netns", "exec", space, "nft", text)


def counted(space):
    found = json.loads(sh("ip", "netns", "exec", space, "nft", "--json", "list", "counters"))["nftables"]
    return {one["counter"]["name"]: one["counter"]["packets"] for one in found if "counter" in one}


def start(cluster, one_in, nat=True, extra=""):
    sh(
        """mount -t tmpfs none /run; sysctl -qw net.ipv6.conf.default.disable_ipv6=1 || true
      for n in a nat wan b; do ip netns add $n; ip -n $n link set lo up
        ip netns exec $n sysctl -qw net.ipv4.ip_forward=1; ip netns exec $n sysctl -qw net.ipv6.conf.default.disable_ipv6=1 || true
        ip netns exec $n nft 'table ip sink { chain i { type filter hook input priority 0; udp dport 3784 drop; }; }'; done
      plug() { ip link add name $2$1 type veth peer name $1 netns $3; ip link set $2$1 master $1 up; ip -n $3 addr add $4/24 dev $1
               ip netns exec $3 ethtool -K $1 tx off tso off gso off tx-udp-segmentation off >/dev/null; ip -n $3 link set $1 up; }
      link() { ip link add name $1 type bridge; ip link set $1 up; plug $1 x $2 $3; plug $1 y $4 $5
               ip link add name m$1 type veth peer name t$1; ip link set m$1 up; ip link set t$1 up
               nft "table netdev m$1 { chain x { type filter hook ingress device x$1 priority 0; dup to m$1; };
                                       chain y { type filter hook ingress device y$1 priority 0; dup to m$1; }; }"; }
      link a-e a 10.1.0.1 nat 10.1.0.254; link a-h nat 198.51.1.1 wan 198.51.1.2; link b-h wan 10.2.0.254 b 10.2.0.1
      ip -n a route add default via 10.1.0.254; ip -n b route add default via 10.2.0.254
      ip -n nat route add default via 198.51.1.2; ip -n wan route add 10.1.0.0/16 via 198.51.1.1"""  # noqa: E501
    )
    if nat:
        nft("nat", 'table ip nat { chain out { type nat hook postrouting priority 100; oifname "a-h" masquerade; }; }')
    for space, source, target in (
        ("a", "10.1.0.1", "10.1.0.254"),
        ("nat", "198.51.1.1", "198.51.1.2"),
        ("wan", "10.2.0.254", "10.2.0.1"),
    ):
        python(cluster, space, SENDER, source, target, 3784, 1)
    python(cluster, "b", ECHO)
    cluster.start(network(one_in, probes=PROBES, extra=extra))
    python(cluster, "a", SENDER, "10.1.0.1", "10.2.0.1", 7000, 4)
    for name in PROBES:
        cluster.probe(name, "--interface", f"t{name}", "--no-xdp")
    wait_for(
        lambda: sum(
            row["delivered"] > 0 and not row["unknown_because"]
            for row in cluster.rows("paths", time.time() - 10, time.time(), state="final", segment="end_to_end")
        )
        >= 3,
        60,
    )
