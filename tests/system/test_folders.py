"""What the commands that set a cluster up do with the user's files, and with a folder that has been used before."""

import json
import shutil
import socket
import ssl
import subprocess
import time

import pytest
from harness import SOJOURN, sojourn, wait_for
from known_traffic import NETWORK, NORTH, play


def refusal_of(*arguments):
    run = subprocess.run([SOJOURN, *map(str, arguments)], capture_output=True, text=True, timeout=60)
    assert run.returncode != 0
    return run.stderr


def test_up_rebuilds_an_etcd_that_was_emptied(start_cluster):
    cluster = start_cluster(NETWORK)
    cluster.stop()
    for member in cluster.etcd:
        shutil.rmtree(member["data_dir"])
    cluster.start()
    wait_for(lambda: all(collector["ready"] for collector in cluster.get("status")["collectors"]))


def test_up_resumes_at_once_after_it_was_killed(start_cluster):
    cluster = start_cluster(NETWORK)
    play(cluster)
    rows = cluster.rows(state="final")
    cluster.up.kill()
    cluster.up.wait()
    cluster.start()
    served = cluster.rows(state="final")
    assert rows and all(row in served for row in rows)


def test_up_waits_for_a_port_that_a_dying_process_still_holds(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop()
    described = cluster.dir / "cluster.json"
    assert not described.exists()
    host, port = cluster.process("c1")["address"].split(":")
    with socket.create_server((host, int(port))):
        up = cluster.spawn([SOJOURN, "up", "--config", cluster.config, "--dir", cluster.dir], stderr=subprocess.PIPE)
        assert f"waiting for port {port}" in up.stderr.readline().decode()
        time.sleep(3)
    wait_for(described.exists)


def test_up_resumes_with_as_many_collectors_as_before(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop()
    described = cluster.dir / "cluster.json"
    assert not described.exists()
    cluster.spawn([SOJOURN, "up", "--config", cluster.config, "--dir", cluster.dir])
    wait_for(described.exists, 60)
    assert len(json.loads(described.read_text())["collectors"]) == 1


def test_a_real_cluster_is_not_emulated_into_and_keeps_its_hash_secret(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop()
    assert "give --dir an empty folder" in refusal_of("demo", "--duration", 1, "--dir", cluster.dir)
    assert (cluster.dir / "network.toml").read_text() == NETWORK
    secrets = cluster.dir / "secrets"
    (secrets / "hash.secret").unlink()
    assert "hash.secret is missing" in refusal_of("certs", "--config", cluster.config, "--secrets", secrets)


@pytest.mark.parametrize("command", [("up", "--config", "other.toml"), ("emulate", "captures")])
def test_a_users_network_file_is_not_overwritten(tmp_path, monkeypatch, command):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "network.toml").write_text(NETWORK)
    (tmp_path / "other.toml").write_text(NETWORK.replace("Blue", "Red"))
    assert "network.toml would be overwritten" in refusal_of(*command, "--dir", ".")
    assert (tmp_path / "network.toml").read_text() == NETWORK


def test_emulated_captures_replace_earlier_ones(tmp_path):
    for sites in (2, 3):
        sojourn("emulate", "captures", "--duration", 1, "--sites", sites, "--dir", tmp_path)
        assert f"{sites} sites" in sojourn("check", tmp_path / "network.toml").stdout


def test_a_renewal_covers_every_server_and_keeps_the_authority(tmp_path):
    def certificate(role, name):
        file = tmp_path / "bundles" / f"{role}-{name}" / role / f"{name}.pem"
        shown = ["openssl", "x509", "-in", file, "-noout", "-enddate", "-ext", "subjectAltName"]
        end, _, hosts = subprocess.check_output(shown, text=True).splitlines()
        return round((ssl.cert_time_to_seconds(end.partition("=")[2]) - time.time()) / 86400), hosts

    (tmp_path / "network.toml").write_text(NETWORK)
    certs = ("certs", "--config", tmp_path / "network.toml", "--bundles", tmp_path / "bundles", "--secrets")
    servers = ("--etcd", "e1=[2001:db8::1]:2379", "--etcd", "e2=old.example:2379", "--collector", "c4=192.0.2.4:7441")
    assert "new authority" in sojourn(*certs, tmp_path / "secrets", "--days", 5, *servers).stdout
    hosts = {server: certificate(*server)[1] for server in [("etcd", "e1"), ("collector", "c4")]}

    assert "give the --secrets that issued them" in refusal_of(*certs, tmp_path / "mistyped")
    assert "new authority" not in sojourn(*certs, tmp_path / "secrets", "--etcd", "e2=new.example:2379").stdout
    assert [certificate(*server) for server in hosts] == [(730, named) for named in hosts.values()]
    assert "new.example" in certificate("etcd", "e2")[1] and "old.example" not in certificate("etcd", "e2")[1]


def test_check_names_the_sites_whose_link_speed_is_assumed(tmp_path):
    (tmp_path / "network.toml").write_text(NETWORK.replace('name = "ops",', 'name = "ops", link_mbps = 2000,'))
    assert f"1% of 10 Mb/s at: {NORTH}\n" in sojourn("check", tmp_path / "network.toml").stdout
