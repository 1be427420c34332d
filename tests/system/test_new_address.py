"""Giving a collector another address."""

import subprocess

from harness import SOJOURN, wait_for
from known_traffic import NETWORK


def test_a_members_new_address_is_not_confirmed_while_it_does_not_listen_there(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK)
    # Only c3 answers there, and cannot pass for c2.
    moved = f"c2={cluster.process('c3')['address']}"
    log = tmp_path / "order.log"
    with log.open("w") as out:
        order = cluster.spawn(
            [SOJOURN, "add-collector", moved, "--dir", cluster.dir], stdout=out, stderr=subprocess.STDOUT
        )
    wait_for(lambda: "Waiting for c2" in log.read_text() or order.poll() is not None)
    assert order.poll() is None, log.read_text()
