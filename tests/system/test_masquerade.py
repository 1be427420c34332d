"""Across the kernel's own masquerade, live rows must equal nftables' counters."""

import time

import pytest
from known_traffic import TWO_EDGES
from namespaces import Firewall, run
from test_real_faults import PORT, split, total, trial  # noqa: F401

PUBLIC = "10.2.0.254"


@pytest.mark.parametrize("one_in", ["1", '"auto"'])
def test_random_loss_and_an_outage_behind_a_masquerade_equal_the_counters(trial, one_in):  # noqa: F811
    run("nft", "add table ip t; add chain ip t out { type nat hook postrouting priority 100; }")
    run("nft", f'add rule ip t out oifname "east" udp dport {PORT} masquerade fully-random')
    network = TWO_EDGES.replace("one_in = 1", f"one_in = {one_in}")
    network = network.replace('["10.1.0.0/16"]', f'["10.1.0.0/16", "{PUBLIC}/32"]\nlink_mbps = 1000')
    trial.send_steadily(flows=20)
    trial.start(
        network.replace('["10.2.0.0/16"]', '["10.2.0.0/25"]\nlink_mbps = 1000'), {"west-e1": "west", "east-e1": "east"}
    )
    trial.ping("east", "10.1.0.1")
    trial.begin()
    time.sleep(1)
    firewall = Firewall("east")
    for counter, percent in (("some", 10), ("outage", 100)):
        firewall.drop(counter, f"ip saddr {PUBLIC} udp dport {PORT}", percent)
        time.sleep(1.5)
        firewall.open()
    time.sleep(1)

    translated, _ = split(trial.rows()[1], "dst_port", PORT)
    assert firewall.count("some") > 0 and firewall.count("outage") > 0 and total(translated, "delivered") > 0
    assert (total(translated, "lost"), total(translated, "unknown")) == (
        firewall.count("some") + firewall.count("outage"),
        0,
    )
