"""Disks that lose or change what they hold, and report no error."""

import re
import shutil
import signal
from pathlib import Path

import pytest
from etcd_gateway import ask, voters
from harness import wait_for
from known_traffic import NETWORK, SECONDS, START, play


def is_whole(cluster):
    try:
        statuses = [cluster.get("status", index) for index in range(len(cluster.collectors))]
    except OSError:
        return False
    return all(status["margin"]["collectors"] == 1 and not status["problems"] for status in statuses)


@pytest.mark.parametrize("removed", ["*", "results"])
def test_files_that_are_removed_under_each_running_collector_in_turn_cost_no_row(start_cluster, removed):
    cluster = start_cluster(NETWORK)
    play(cluster)
    period = {"start": START, "end": START + SECONDS, "state": "final", "segment": "wan"}
    rows = cluster.rows(**period)
    for collector in cluster.collectors:
        folder = Path(collector["data_dir"])
        cluster.signal(collector["name"], signal.SIGSTOP)
        for path in list(folder.glob(removed)):
            shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)
        cluster.signal(collector["name"], signal.SIGCONT)
        wait_for(lambda: any(folder.glob("results/*/page_*")))
        wait_for(lambda: is_whole(cluster))
    cluster.stop()
    cluster.start()
    served = cluster.rows(**period)
    assert rows and all(row in served for row in rows)


def raise_heights(database):
    """Flips a bit in the height of each record of shard 0."""
    content = bytearray(database.read_bytes())
    places = [found.end() for found in re.finditer(rb"sojourn/state/shard/00\x10.{1,12}?\x2a.\x01", content, re.S)]
    assert places
    for place in places:
        content[place] ^= 64
    database.write_bytes(content)


def test_an_etcd_member_with_a_flipped_bit_is_not_believed_and_rejoins(start_cluster):
    cluster = start_cluster(NETWORK)
    wait_for(lambda: len(voters(cluster).keys() - {None}) == 3)
    before = voters(cluster)
    database = Path(cluster.process("e1")["data_dir"], "member", "snap", "db")
    wait_for(lambda: b"sojourn/state/disk/" in database.read_bytes())
    play(cluster)
    cluster.stop()
    raise_heights(database)
    cluster.start()
    play(cluster, START + 7200)
    wait_for(lambda: voters(cluster).get("e1", before["e1"]) != before["e1"])
    wait_for(lambda: ask(cluster, "e1", "cluster/member/list", {}))
    wait_for(lambda: is_whole(cluster))
