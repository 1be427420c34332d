#!/usr/bin/python3 -B
# bug: rates-1, slow
"""ICMP errors that cross a declared NAT are all called lost. (P1, P49, P202)

A host behind a Linux masquerade asks a server at the far site for a feed, and closes its socket. The feed goes on,
twice a second, and the host's kernel answers "port unreachable" at its default rate limit. nftables counts those at
both hosts.
--control routes without the NAT. --one-in N sets the rate, which is otherwise "auto". """
import sys

import time

from rig.kernel_nat import counted, nft, python, start
from rig.sampled_sites import CONTROL, main

FEED = """
import socket
import time
sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
sock.bind(("", 5140))
client = sock.recvfrom(100)[1]
for n in range(50):
    time.sleep(0.5)
    sock.sendto(b"reading %d of the feed" % n, client)
"""
CLIENT = "import socket; socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(b'subscribe', ('10.2.0.1', 5140))"


def case(cluster):
    start(cluster, int(sys.argv[sys.argv.index("--one-in") + 1]) if "--one-in" in sys.argv else "auto", nat=not CONTROL)
    for space, hook in ("a", "output"), ("b", "input"):
        nft(
            space,
            f"table ip truth {{ counter errors {{}}; chain c {{ type filter hook {hook} priority -1; "
            "icmp type destination-unreachable counter name errors; }; }",
        )
    server = python(cluster, "b", FEED)
    time.sleep(1)
    begin = time.time()
    python(cluster, "a", CLIENT)
    server.wait(60)
    end = time.time() + 1
    time.sleep(5)
    cluster.settle(begin, end)
    sent, arrived = counted("a")["errors"], counted("b")["errors"]
    if sent != arrived or sent < 20:
        raise RuntimeError(f"{sent} errors were sent and {arrived} arrived")
    paths, flows = (
        cluster.rows(route, begin, end, segment="end_to_end", state="final") for route in ("paths", "flows")
    )
    icmp = {
        key: sum(row[key] for row in flows if row["flow"]["proto"] == 1)
        for key in ("sent", "delivered", "lost", "unknown")
    }
    lost, delivered = (sum(row[key] for row in paths) for key in ("lost", "delivered"))
    print(cluster.command("paths", begin, end, "--step", "all"), cluster.command("incidents", begin, end))
    return lost or icmp["lost"] or not delivered, (
        f"the kernels counted {sent} ICMP errors sent and {arrived} received; "
        f"their final rows say {icmp}, and the path's {lost} lost beside {delivered} delivered"
    )


main(case)
