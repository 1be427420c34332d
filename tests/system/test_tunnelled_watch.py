"""A watch's line, where its packets pass the hand-offs under other bytes."""

import re
from dataclasses import replace

from frames import Packet
from known_traffic import START
from test_report import CASES, Traffic, network_of

WATCH = 'watch = [{name = "w", dst_port = 7001}]\nsla = [{watch = "w", max_loss_percent = 1}]\n'


def in_a_tunnel(inner, sites):
    near, far = (f"10.{site}.0.200" for site in sites)
    return Packet(near, far, 17, 51820, 51820, b"\4\0\0\0" + 7 * inner.payload + b"four")


def test_a_tunnel_between_the_sites_addresses_keeps_a_watch_from_being_met_and_a_nat_does_not(start_cluster):
    """Half of the watch's packets are plain. Of those in the tunnel, half are lost."""
    cases = dict.fromkeys(("tunnel", "nat"), CASES["tunnel"])
    cluster, traffic = start_cluster(network_of(cases, WATCH), 1), Traffic(cases)
    for tick in range(1000):
        for case in cases:
            traffic.send(case, tick / 50 + 0.005)
            inner = traffic.packet(case)
            outer = in_a_tunnel(inner, (0, 1)) if case == "tunnel" else replace(inner, src="10.2.0.200", src_port=6000)
            last = inner if case == "tunnel" else outer
            way = [("a-e1", -0.0001, inner), ("a-h1", 0, outer), ("b-h1", 0.02, outer), ("b-e1", 0.0201, last)]
            for probe, later, packet in way[: 2 if case == "tunnel" and tick % 2 else 4]:
                traffic.see(f"{case}-{probe}", tick / 50 + 0.007 + later, packet)
    traffic.play(cluster, 0, 20)
    lines = cluster.get("report", start=START, end=START + 20)["lines"]
    assert {line["src_site"]: (line["outcome"], line["coverage_percent"]) for line in lines if line["watch"]} == {
        "tunnel-a": ("inconclusive", 50),
        "nat-a": ("met", 100),
    }


def test_a_few_losses_in_such_a_tunnel_keep_a_watch_from_being_met_though_the_edges_name_no_clock(start_cluster):
    """One in 11 of the watch's packets is in the tunnel, and half of those are lost."""
    cases = dict.fromkeys(("tunnel", "plain"), CASES["tunnel"])
    network = re.sub(r'(position = "edge"\n)clock.*\n', r"\1", network_of(cases, WATCH))
    cluster, traffic = start_cluster(network, 1), Traffic(cases)
    for tick in range(1000):
        for case in cases:
            traffic.send(case, tick / 50 + 0.005)
        inner = replace(traffic.packet("tunnel"), src_port=5001)
        outer = in_a_tunnel(inner, (0, 1))
        way = [("a-e1", -0.0001, inner), ("a-h1", 0, outer), ("b-h1", 0.02, outer), ("b-e1", 0.0201, inner)]
        for probe, later, packet in way[: 2 if tick % 2 else 4] * (tick % 20 < 2):
            traffic.see(f"tunnel-{probe}", tick / 50 + 0.007 + later, packet)
    traffic.play(cluster, 0, 20)
    lines = cluster.get("report", start=START, end=START + 20)["lines"]
    outcomes = {line["src_site"]: line["outcome"] for line in lines if line["watch"]}
    assert outcomes == {"tunnel-a": "inconclusive", "plain-a": "met"}
