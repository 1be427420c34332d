"""`sojourn etcd` against real etcd members."""

import base64
import json
import shutil
import signal
import ssl
import urllib.request

from harness import wait_for

NETWORK = """
[[site]]
name = "a"
prefixes = ["10.1.0.0/16"]
[[site]]
name = "b"
prefixes = ["10.2.0.0/16"]
[[probe]]
name = "a1"
site = "a"
position = "edge"
[[probe]]
name = "b1"
site = "b"
position = "edge"
"""


def ask(cluster, name, route, request):
    """etcd's reply, or None if it gives none."""
    files = cluster.dir / "secrets"
    context = ssl.create_default_context(cafile=files / "etcd-ca.pem")
    context.load_cert_chain(files / "etcd" / f"{name}.pem", files / "etcd" / f"{name}.key")
    url = f"https://{cluster.process(name)['address']}/v3/{route}"
    try:
        with urllib.request.urlopen(url, json.dumps(request).encode(), timeout=5, context=context) as reply:
            return json.load(reply)
    except OSError:
        return None


def voters(cluster):
    members = (ask(cluster, "e1", "cluster/member/list", {}) or {}).get("members", [])
    return {member.get("name"): member["ID"] for member in members if not member.get("isLearner")}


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
