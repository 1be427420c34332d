"""Renewing and replacing the keys that open etcd."""

import http.client
import json
import re
import shutil
import socket
import ssl
import time

import pytest
from etcd_gateway import ask
from harness import ROOT, sojourn, wait_for
from known_traffic import NETWORK


def shown_certificate(cluster, client):
    """What e1 shows to a new connection, or None if it lets none in."""
    host, port = cluster.process("e1")["address"].rsplit(":", 1)
    try:
        with socket.create_connection((host, int(port)), 5) as plain:
            with client.wrap_socket(plain, server_hostname=host) as secured:
                return secured.getpeercert(binary_form=True)
    except OSError:
        return None


def test_faulty_files_leave_the_old_certificate_in_use_and_sound_ones_replace_it(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    secrets = cluster.dir / "secrets"
    certificate = secrets / "etcd" / "e1.pem"
    client = ssl.create_default_context(cafile=secrets / "etcd-ca.pem")
    client.load_cert_chain(certificate, certificate.with_suffix(".key"))
    old = wait_for(lambda: shown_certificate(cluster, client))

    sound = certificate.read_text()
    certificate.write_text(sound[:200])
    for _ in range(3):
        assert wait_for(lambda: shown_certificate(cluster, client), 20) == old
        time.sleep(0.5)

    certificate.write_text(sound)
    sojourn("certs", "--config", cluster.config, "--secrets", secrets)
    renewed = ssl.PEM_cert_to_DER_cert(certificate.read_text())
    assert renewed != old
    wait_for(lambda: shown_certificate(cluster, client) == renewed)


def writes(connection):
    try:
        connection.request("POST", "/v3/kv/put", json.dumps({"key": "dGVzdA=="}))
        return "header" in json.load(connection.getresponse())
    except (OSError, http.client.HTTPException):
        connection.close()
        return False


@pytest.mark.parametrize(
    "deleted, shown",
    [("collector/c1", "etcd-client/c1"), ("etcd-client/c1", "etcd-client/c1"), ("etcd/e2", "etcd/e2")],
)
def test_a_replaced_key_opens_etcd_no_more(start_cluster, deleted, shown):
    cluster = start_cluster(NETWORK)
    secrets = cluster.dir / "secrets"
    old_key = (secrets / f"{shown}.key").read_text()
    thief = ssl._create_unverified_context(certfile=secrets / f"{shown}.pem", keyfile=secrets / f"{shown}.key")
    connections = [http.client.HTTPSConnection(member["address"], timeout=5, context=thief) for member in cluster.etcd]
    wait_for(lambda: all(map(writes, connections)))

    (secrets / f"{deleted}.key").unlink()
    sojourn("certs", "--config", cluster.config, "--secrets", secrets)
    assert (secrets / f"{shown}.key").read_text() != old_key

    wait_for(lambda: not any(map(writes, connections)), 20)
    for member in cluster.etcd:
        assert wait_for(lambda: ask(cluster, member["name"], "kv/range", {"key": "dGVzdA=="}))["count"] == "1"
    assert not any(map(writes, connections))
    cluster.config.write_text(NETWORK + "\n# changed\n")
    sojourn("apply", "--config", cluster.config, "--dir", cluster.dir)


def test_a_renewal_or_a_probes_new_key_leaves_etcds_authority(tmp_path):
    config, secrets = tmp_path / "network.toml", tmp_path / "secrets"
    config.write_text(NETWORK)
    certs = [
        "certs",
        "--config",
        config,
        "--secrets",
        secrets,
        "--collector",
        "c1=127.0.0.1:1",
        "--etcd",
        "e1=127.0.0.1:2",
    ]
    sojourn(*certs)
    authority = (secrets / "etcd-ca.pem").read_text()
    next((secrets / "probe").glob("*.key")).unlink()
    sojourn(*certs, "--collector", "c2=127.0.0.1:3", "--etcd", "e2=127.0.0.1:4")
    assert (secrets / "etcd-ca.pem").read_text() == authority

    shutil.rmtree(secrets / "etcd")
    assert "Replaced etcd's authority" in sojourn(*certs).stdout
    assert (secrets / "etcd-ca.pem").read_text() != authority
    assert "Replaced" not in sojourn(*certs).stdout


def test_a_collector_warns_of_an_etcd_member_that_a_renewal_passed_by(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop_and_keep_ports()
    secrets = cluster.dir / "secrets"
    sojourn("certs", "--config", cluster.config, "--secrets", secrets, "--days", 1)
    old = (secrets / "etcd" / "e1.pem").read_text()
    sojourn("certs", "--config", cluster.config, "--secrets", secrets)
    (secrets / "etcd" / "e1.pem").write_text(old)
    cluster.run("e1")
    wait_for(lambda: ask(cluster, "e1", "cluster/member/list", {}))
    cluster.run("c1")

    def problems():
        try:
            return str(cluster.get("status")["problems"])
        except OSError:
            return ""

    wait_for(lambda: f"of the etcd member at {cluster.process('e1')['address']} expires" in problems(), 90)


def test_the_upgrade_restarts_etcds_members_before_it_replaces_their_authority():
    """A member that 0.5.0 started never takes a new authority."""
    release = (ROOT / "CHANGELOG.md").read_text().split("\n## 0.6.0")[1].split("\n## ")[0]
    steps = re.findall(r"^\d+\. (.*)", release, re.MULTILINE)
    (replacing,) = [number for number, step in enumerate(steps) if "replace it once more" in step]
    assert any(re.search(r"Restart.* the etcd members", step) for step in steps[:replacing])
