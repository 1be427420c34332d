#!/usr/bin/python3 -B
# bug: miller-8
"""Default sampling at 100 Mb/s. Site a reaches c through the hub b, whose address sends one of c's services 2,000
packets a second. Once a second a host of a asks the same service, and the hub translates it to that address.
Another flow has only its port translated. All arrive, but most of the quiet host's are called lost. --alone:
without that other flow. --control: the hub sends little. --live: a cluster."""
import sys

from rig.fragments_and_esp import hub_net, rig, through_hub


def body():
    n = hub_net(one_in="auto", link_mbps=100)
    n.background("b-h2 c-h2", 20 if rig.CONTROL else 2000)
    if "--alone" not in sys.argv:
        through_hub(n, 20, lambda hop, k: ("10.1.0.8", "10.3.1.9", 5000 if hop < 2 else 6000, 7001))
    through_hub(n, 1, lambda hop, k: ("10.1.0.7" if hop < 2 else "10.2.0.10", "10.3.0.10", 10000 + k, 5000))
    got = rig.total([row for row in n.rows() if row["dst_site"] == "c"])
    assert got["delivered"] > 500
    return got["lost"], f"none was lost; wan says {got}"


rig.main(body)
