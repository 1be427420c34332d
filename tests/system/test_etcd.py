"""`sojourn etcd` against real etcd members."""

import base64
import contextlib
import http.client
import os
import shutil
import signal
import socket
import ssl
import time
from pathlib import Path

import pytest
from etcd_gateway import ask, calls_of, name_members, voters
from harness import sojourn, wait_for
from known_traffic import NETWORK

ENTRY = {"key": base64.b64encode(b"test").decode()}


def found_anew_without_e3(cluster):
    cluster.stop_and_keep_ports()
    for member in cluster.etcd:
        shutil.rmtree(member["data_dir"])
    cluster.run("e1")
    cluster.run("e2")
    wait_for(lambda: ask(cluster, "e1", "kv/put", ENTRY))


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
    cluster.stop_and_keep_ports()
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
    found_anew_without_e3(cluster)
    cluster.run("e3")
    assert wait_for(lambda: ask(cluster, "e3", "kv/range", ENTRY))["count"] == "1"


def test_an_empty_member_does_not_believe_one_that_has_no_majority(start_cluster):
    """For all that e1 can know, e3 has voted since e1 was cut off, and has then lost its disk."""
    cluster = start_cluster(NETWORK)
    found_anew_without_e3(cluster)
    cluster.signal("e2", signal.SIGKILL)
    wait_for(lambda: not ask(cluster, "e2", "cluster/member/list", {}))

    cluster.run("e3")
    time.sleep(3)
    assert not Path(cluster.process("e3")["data_dir"]).exists()
    cluster.run("e2")
    assert wait_for(lambda: ask(cluster, "e3", "kv/range", ENTRY))["count"] == "1"


def test_collectors_read_through_the_log(start_cluster):
    """Debian 12's etcd can answer a plain read with old data after a pause."""
    cluster = start_cluster(NETWORK, collectors=1)
    assert calls_of(cluster, "e1", "Txn") > 0
    assert calls_of(cluster, "e1", "Range") == 0


def test_a_member_sees_to_its_vote_however_late_the_others_come(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK)
    wait_for(lambda: all(ask(cluster, member["name"], "cluster/member/list", {}) for member in cluster.etcd))
    cluster.stop_and_keep_ports()
    log = tmp_path / "e3.log"
    with log.open("w") as out:
        cluster.run("e3", stdout=out, stderr=out)
    wait_for(lambda: "cannot tell" in log.read_text(), 120)
    cluster.run("e1")
    wait_for(lambda: "e3 has its vote" in log.read_text())


def test_a_collector_finds_etcd_by_host_name(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop_and_keep_ports()
    command = cluster.process("c1")["command"]
    address = command.index("--etcd") + 1
    command[address] = command[address].replace("127.0.0.1", "localhost")
    cluster.run("e1")
    cluster.run("c1")
    wait_for(lambda: ask(cluster, "e1", "cluster/member/list", {}))
    wait_for(lambda: calls_of(cluster, "e1", "Txn") > 0)


def call_the_roll(cluster, holder):
    """Tells e3, in the words of this version and the last, that an empty e1 is calling."""
    host, port = cluster.process("e3")["address"].rsplit(":", 1)
    with socket.create_connection((host, int(port) + 1), 5) as line:
        if holder is None:
            line.sendall(b"sojourn-empty-1 e1")
            line.shutdown(socket.SHUT_WR)
            return line.recv(100)
        secrets = cluster.dir / "secrets"
        context = ssl.create_default_context(cafile=secrets / "etcd-ca.pem")
        context.load_cert_chain(secrets / f"{holder}.pem", secrets / f"{holder}.key")
        with context.wrap_socket(line, server_hostname=host) as secured:
            secured.sendall(2 * b"sojourn-empty-2 0123456789abcdef\n")
            return secured.recv(100)


def test_only_a_member_can_tell_an_empty_member_to_found_a_cluster(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK)
    cluster.stop_and_keep_ports()
    data = Path(cluster.process("e3")["data_dir"])
    shutil.rmtree(data)
    log = tmp_path / "e3.log"
    with log.open("w") as out:
        cluster.run("e3", stdout=out, stderr=out)
    wait_for(lambda: "waits until" in log.read_text())

    for stranger in (None, "probe/" + cluster.probes[0]["name"], "etcd-client/c1", "etcd/e3"):
        with contextlib.suppress(OSError):
            call_the_roll(cluster, stranger)
    time.sleep(2)
    assert not data.exists()
    call_the_roll(cluster, "etcd/e1")
    wait_for(data.exists)


def answers_as_to_a_peer(cluster, holder):
    """Whether e1's port for peers lists the members. The call comes from an address that no member has."""
    secrets = cluster.dir / "secrets"
    context = ssl.create_default_context(cafile=secrets / "etcd-ca.pem")
    if holder is not None:
        context.load_cert_chain(f"{holder}.pem", f"{holder}.key")
    host, port = cluster.process("e1")["address"].rsplit(":", 1)
    line = http.client.HTTPSConnection(host, int(port) + 1, timeout=5, source_address=("127.9.9.9", 0), context=context)
    try:
        line.request("GET", "/members")
        return b"peerURLs" in line.getresponse().read()
    except (ssl.SSLError, ConnectionError):
        return False


def test_a_peer_may_call_from_any_address_but_only_with_a_certificate_of_etcds_authority(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK)
    own, strangers = cluster.dir / "secrets", tmp_path / "strangers"
    sojourn("certs", "--config", cluster.config, "--secrets", strangers, "--etcd=e2=127.9.9.9:2379")
    assert answers_as_to_a_peer(cluster, own / "etcd/e2")
    for holder in None, own / "probe" / cluster.probes[0]["name"], own / "collector/c1", strangers / "etcd/e2":
        assert not answers_as_to_a_peer(cluster, holder), holder


def has_entry(cluster, name):
    return (ask(cluster, name, "kv/range", ENTRY) or {}).get("count") == "1"


@pytest.mark.parametrize("starts_first", [False, True])
def test_a_member_from_before_a_rebuild_gives_up_its_contents(start_cluster, starts_first):
    cluster = start_cluster(NETWORK)
    old_entry = {"key": base64.b64encode(b"old").decode()}
    wait_for(lambda: ask(cluster, "e3", "kv/put", old_entry))
    cluster.stop_and_keep_ports()
    for name in ("e1", "e2"):
        shutil.rmtree(cluster.process(name)["data_dir"])
    returned = cluster.run("e3") if starts_first else None
    cluster.run("e1")
    cluster.run("e2")
    wait_for(lambda: ask(cluster, "e1", "kv/put", ENTRY))

    def keep_e3_running():
        nonlocal returned
        if returned is None or returned.poll() is not None:
            returned = cluster.run("e3")
        return has_entry(cluster, "e3")

    wait_for(keep_e3_running)
    assert "count" not in wait_for(lambda: ask(cluster, "e3", "kv/range", old_entry))


def test_a_member_whose_folder_was_put_back_rejoins_and_one_that_was_only_killed_keeps_its_seat(
    start_cluster, tmp_path
):
    cluster = start_cluster(NETWORK)
    wait_for(lambda: all(ask(cluster, name, "kv/txn", {}) for name in ("e1", "e2", "e3")))
    status = wait_for(lambda: ask(cluster, "e1", "maintenance/status", {}))
    before = wait_for(lambda: voters(cluster))
    name = "e2" if before["e3"] == status["leader"] else "e3"
    data = cluster.process(name)["data_dir"]

    def kill():
        cluster.signal(name, signal.SIGKILL)
        wait_for(lambda: not ask(cluster, name, "cluster/member/list", {}))

    kill()
    shutil.copytree(data, tmp_path / "copy")
    cluster.run(name)
    wait_for(lambda: ask(cluster, name, "kv/put", ENTRY))
    assert wait_for(lambda: voters(cluster)) == before

    kill()
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "copy", data)
    returned = cluster.run(name)
    wait_for(lambda: returned.poll() is not None or has_entry(cluster, name))
    assert returned.poll() is None
    wait_for(lambda: len(voters(cluster).keys() - {None}) == 3)


def test_a_member_whose_log_files_are_gone_rejoins(start_cluster):
    cluster = start_cluster(NETWORK)
    wait_for(lambda: ask(cluster, "e3", "kv/put", ENTRY))
    before = wait_for(lambda: voters(cluster))
    wait_for(lambda: not Path(cluster.process("e3")["data_dir"], "founding").exists())
    cluster.signal("e3", signal.SIGKILL)
    wait_for(lambda: not ask(cluster, "e3", "cluster/member/list", {}))
    for file in Path(cluster.process("e3")["data_dir"]).glob("member/wal/*"):
        file.unlink()
    cluster.run("e3")
    wait_for(lambda: voters(cluster).get("e3", before["e3"]) != before["e3"])
    wait_for(lambda: has_entry(cluster, "e3"))


@pytest.mark.parametrize("restarted", [False, True])
def test_two_of_five_founders_may_come_late_together(start_cluster, restarted):
    cluster = start_cluster(NETWORK)
    cluster.stop_and_keep_ports()
    ports = sorted(marker.getsockname()[1] for marker in cluster.markers)[::2]
    addresses = {f"e{number}": f"127.0.0.1:{ports[number]}" for number in range(1, 6)}
    name_members(cluster, addresses)
    founders = {name: cluster.run(name) for name in ("e1", "e2", "e3")}
    wait_for(lambda: ask(cluster, "e1", "kv/put", ENTRY))
    for name, process in founders.items() if restarted else []:
        process.kill()
        process.wait()
        cluster.run(name)
    cluster.run("e4")
    cluster.run("e5")
    wait_for(lambda: has_entry(cluster, "e4") and has_entry(cluster, "e5"))


@pytest.mark.parametrize("saved_its_token", [True, False])
def test_a_founder_that_stops_before_etcd_has_started_goes_on_with_the_founding(start_cluster, saved_its_token):
    cluster = start_cluster(NETWORK)
    cluster.stop_and_keep_ports()
    for name in ("e2", "e3"):
        shutil.rmtree(cluster.process(name)["data_dir"])
    cluster.run("e2")
    assert cluster.run("e3", env={"PATH": "/nonexistent"}).wait(60) == 1
    wait_for(Path(cluster.process("e2")["data_dir"], "member").exists)
    if not saved_its_token:
        Path(cluster.process("e3")["data_dir"], "founding").unlink()
    cluster.run("e3")
    wait_for(lambda: ask(cluster, "e3", "kv/put", ENTRY))


def test_a_late_founder_keeps_its_seat_after_the_others_have_restarted(start_cluster):
    cluster = start_cluster(NETWORK)
    found_anew_without_e3(cluster)
    cluster.stop_and_keep_ports()
    cluster.run("e1")
    cluster.run("e2")
    wait_for(lambda: ask(cluster, "e1", "kv/put", ENTRY))
    seats = {member["ID"] for member in ask(cluster, "e1", "cluster/member/list", {})["members"]}
    cluster.run("e3")
    wait_for(lambda: ask(cluster, "e3", "kv/put", ENTRY))
    assert set(voters(cluster).values()) == seats


def test_a_late_founder_joins_though_its_list_of_members_has_changed(start_cluster):
    cluster = start_cluster(NETWORK)
    found_anew_without_e3(cluster)
    cluster.run("e3", f"--member=e4={cluster.process('c1')['address']}")
    assert wait_for(lambda: ask(cluster, "e3", "kv/range", ENTRY), 30)["count"] == "1"


def test_a_member_says_that_its_list_is_out_of_date(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop_and_keep_ports()
    log = tmp_path / "e1.log"
    with log.open("w") as out:
        cluster.run("e1", f"--member=e4={cluster.process('c1')['address']}", stdout=out, stderr=out)
    wait_for(lambda: "list is out of date, since etcd's members are e1;" in log.read_text(), 90)


@pytest.mark.skipif(os.geteuid() != 0, reason="it gives the collector a hosts file of its own, which takes root")
def test_a_collector_finds_etcd_at_the_second_address_of_its_name(start_cluster, tmp_path):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("the first address is IPv6's loopback, which is absent")
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop_and_keep_ports()
    cluster.run("e1")
    command = cluster.process("c1")["command"]
    port = int(cluster.process("e1")["address"].split(":")[1])
    command[command.index("--etcd") + 1] = f"localhost:{port}"
    hosts = tmp_path / "hosts"
    hosts.write_text("::1 localhost\n127.0.0.1 localhost\n")
    # A listener whose queue is full drops further calls.
    with socket.create_server(("::1", port), family=socket.AF_INET6, backlog=0), socket.create_connection(
        ("::1", port)
    ):
        cluster.run("c1", prefix=["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts])
        wait_for(lambda: ask(cluster, "e1", "cluster/member/list", {}))
        wait_for(lambda: calls_of(cluster, "e1", "Txn") > 0, 30)
