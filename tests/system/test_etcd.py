"""`sojourn etcd` against real etcd members."""

import base64
import shutil
import signal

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
