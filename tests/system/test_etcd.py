"""`sojourn etcd` against real etcd members."""

import base64
import shutil
import signal
import time

from etcd_gateway import ask, voters
from harness import wait_for
from known_traffic import NETWORK


def test_a_member_with_an_empty_disk_returns_under_a_new_identity_with_the_data(start_cluster):
    cluster = start_cluster(NETWORK)
    entry = {"key": base64.b64encode(b"test").decode(), "value": base64.b64encode(b"kept").decode()}
    assert ask(cluster, "e1", "kv/put", entry)
    wait_for(lambda: ask(cluster, "e3", "kv/range", {"key": entry["key"]}))
    before = voters(cluster)

    cluster.signal("e3", signal.SIGKILL)
    wait_for(lambda: not ask(cluster, "e3", "cluster/member/list", {}))
    shutil.rmtree(cluster.process("e3")["data_dir"])
    cluster.run("e3")

    wait_for(lambda: voters(cluster).get("e3", before["e3"]) != before["e3"])
    assert len(voters(cluster)) == 3
    found = wait_for(lambda: ask(cluster, "e3", "kv/range", {"key": entry["key"]}))
    assert found["kvs"][0]["value"] == entry["value"]


def test_an_emptied_member_that_starts_before_the_others_does_not_take_its_old_identity(start_cluster):
    cluster = start_cluster(NETWORK)
    wait_for(lambda: len(voters(cluster).keys() - {None}) == 3)
    before = voters(cluster)
    cluster.stop()
    shutil.rmtree(cluster.process("e3")["data_dir"])
    cluster.run("e3")
    time.sleep(2)
    cluster.run("e1")
    cluster.run("e2")

    wait_for(lambda: voters(cluster).get("e3", before["e3"]) != before["e3"], 40)
    assert len(voters(cluster)) == 3


def test_up_resumes_with_one_member_emptied(start_cluster):
    cluster = start_cluster(NETWORK)
    wait_for(lambda: len(voters(cluster).keys() - {None}) == 3)
    before = voters(cluster)
    cluster.stop()
    shutil.rmtree(cluster.process("e3")["data_dir"])
    cluster.start()
    wait_for(lambda: voters(cluster).get("e3", before["e3"]) != before["e3"], 40)


def test_two_of_three_members_found_a_cluster_and_the_third_follows(start_cluster):
    cluster = start_cluster(NETWORK)
    cluster.stop()
    for member in cluster.etcd:
        shutil.rmtree(member["data_dir"])
    cluster.run("e1")
    cluster.run("e2")
    entry = {"key": base64.b64encode(b"test").decode()}
    wait_for(lambda: ask(cluster, "e1", "kv/put", entry))
    cluster.run("e3")
    assert wait_for(lambda: ask(cluster, "e3", "kv/range", entry))["count"] == "1"
