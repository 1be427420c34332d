#!/usr/bin/python3 -B
"""Default sampling at 100 Mb/s. Site a reaches c through the hub b, whose own address sends one of c's services
2,000 packets a second. Once a second a host of a asks the same service, and the hub translates it to that address.
All arrive, and all are called lost. --hosts: the NAT has an address of its own, but the hub has many busy hosts.
--control: the hub sends little. --live: a cluster."""
import sys

from common import rig


def body():
    way = "a-h1 b-h1 b-h2 c-h2".split()
    carriers = {probe: "Blue" if probe[-1] == "1" else "Red" for probe in way}
    n = rig.Net(" ".join(way), seconds=16, one_in="auto", link_mbps=100, carriers=carriers)
    with open(n.config, "w") as file:
        file.write(n.text.replace('name = "a"\n', 'name = "a"\nvia = ["b"]\n'))
    has_many = "--hosts" in sys.argv

    def send(pps, first, ends_at):
        for k, t in enumerate(n.times(pps)):
            data = n.random.randbytes(64)
            for hop in range(first, 4):
                packet = rig.udp(*ends_at(hop, k), data, ident=k + 1, ttl=64 - hop)
                n.see(way[hop], t + (0, 0.02, 0.0201, 0.04)[hop], packet)

    def hubs_own(hop, k):
        return f"10.2.{1 + k % 200}.1" if has_many else "10.2.0.10", "10.3.0.10", 9000, 5000

    send(20 if rig.CONTROL else 2000, 2, hubs_own)
    send(50, 0, lambda hop, k: ("10.1.0.10", "10.3.0.10", 7100, 7100))
    send(1, 0, lambda hop, k: ("10.1.0.7" if hop < 2 else "10.2.0.10", "10.3.0.10", 10000 + k, 5000))
    got = rig.total([row for row in n.rows() if row["dst_site"] == "c"])
    assert got["delivered"] > 500
    return got["lost"], f"none was lost; wan says {got}"


rig.main(body)
