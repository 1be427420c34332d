"""A cluster that would not survive another failure says so, and can be mended after one."""

import contextlib
import http.server
import json
import signal
import ssl
import threading

import pytest
from browser import Page, chromium
from harness import sojourn, wait_for
from known_traffic import NETWORK, NORTH, SECONDS, START, play
from test_faults import kill
from test_monitoring import scrape


def faults(cluster):
    """By the etcd member's name."""
    try:
        return {member["name"]: member["fault"] for member in cluster.get("status")["etcd_members"]}
    except OSError:
        return {}


ALL_WELL = {"e1": None, "e2": None, "e3": None}


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_a_dead_or_frozen_etcd_member_is_named_until_it_is_back(start_cluster, how):
    cluster = start_cluster(NETWORK)
    wait_for(lambda: faults(cluster) == ALL_WELL)
    assert "Failures to spare: collectors 1, etcd members 1" in sojourn("status", "--dir", cluster.dir).stdout

    cluster.signal("e3", how)
    try:
        for collector in cluster.collectors:
            wait_for(lambda: 'sojourn_cluster_etcd_member_up{member="e3"} 0' in scrape(collector), 15)
        wait_for(lambda: "sojourn_cluster_spare_etcd_members 0" in scrape(cluster.collectors[0]), 15)
        said = sojourn("status", "--api", cluster.collectors[0]["api"]).stdout
        assert f"Problem: c1 finds etcd member e3 out of service (etcd at {cluster.process('e3')['address']}" in said
        assert "there is no failure to spare" in said
    finally:
        cluster.run("e3") if how == signal.SIGKILL else cluster.signal("e3", signal.SIGCONT)
    wait_for(lambda: faults(cluster) == ALL_WELL and not cluster.get("status")["problems"])


def test_the_members_are_etcds_own_and_not_those_of_an_old_list(start_cluster):
    cluster = start_cluster(NETWORK)
    wait_for(lambda: faults(cluster) == ALL_WELL)
    cluster.stop_and_keep_ports()
    # In place of e3, the list has an address of this cluster's at which nothing listens now.
    e3, gone = cluster.process("e3")["address"], cluster.process("c3")["address"]
    command = cluster.process("c1")["command"]
    command[command.index(e3)] = gone
    for name in "e1", "e2", "e3", "c1":
        cluster.run(name)
    wait_for(lambda: faults(cluster) == ALL_WELL)
    cluster.signal("e3", signal.SIGKILL)
    assert e3 in wait_for(lambda: faults(cluster)["e3"], 15)


@contextlib.contextmanager
def collector_with_a_mock_etcd(start_cluster, answer):
    """`answer` gives the status and body for a path. Yields the cluster and the mock's address."""

    class Etcd(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            status, value = answer(self.path)
            body = json.dumps(value).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop_and_keep_ports()
    address = cluster.process("e1")["address"]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.dir / "secrets/etcd/e1.pem", cluster.dir / "secrets/etcd/e1.key")
    with http.server.ThreadingHTTPServer(("127.0.0.1", int(address.split(":")[1])), Etcd) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.run("c1")
        try:
            yield cluster, address
        finally:
            server.shutdown()


def test_a_member_that_gives_its_list_but_cannot_read_is_named(start_cluster):
    def answer(path):
        if path.endswith("member/list"):
            return 200, {"header": {"member_id": "1"}, "members": [{"ID": "1", "name": "e1", "clientURLs": ["none"]}]}
        return 503, {"code": 14, "message": "etcdserver: request timed out"}

    with collector_with_a_mock_etcd(start_cluster, answer) as (cluster, _):
        assert "request timed out" in str(wait_for(lambda: faults(cluster), 20))


@pytest.mark.parametrize("fields", [["error", "message"], ["message"]], ids=["etcd 3.5", "etcd 3.6"])
def test_the_cause_of_a_refusal_is_passed_on(start_cluster, fields):
    refusal = {"code": 14, **dict.fromkeys(fields, "etcdserver: no leader")}
    with collector_with_a_mock_etcd(start_cluster, lambda _: (503, refusal)) as (cluster, address):
        wait_for(lambda: faults(cluster) == {address: f"etcd at {address}: etcdserver: no leader"}, 20)


def test_the_console_names_a_dead_etcd_member(start_cluster):
    cluster = start_cluster(NETWORK)
    with chromium() as driver:
        page = Page(driver)
        page.open(cluster.collectors[0]["api"], "fleet")
        page.text("#etcd", "1 failure to spare")
        cluster.signal("e3", signal.SIGKILL)
        assert "one more failure would stop" in page.text("#troubles", "etcd is without e3")
        assert "no failure to spare" in page.text("#etcd", "out of service")
        page.keep_picture("margin")


@pytest.mark.parametrize("size", [5, 3], ids=["of five", "of three, with etcd"])
def test_the_runbook_mends_the_loss_of_two_collectors(start_cluster, size):
    cluster = start_cluster(NETWORK, size)
    play(cluster)
    window = {"start": START, "end": START + SECONDS, "state": "final", "segment": "wan", "src_site": NORTH}
    rows = cluster.rows(**window)
    lost = [collector["name"] for collector in cluster.collectors[-2:]]
    kill(cluster, *lost)
    del cluster.collectors[-2:]

    if size == 3:
        kill(cluster, "e1", "e2", "e3", empty_disk=True)
        for member in cluster.etcd:
            cluster.run(member["name"])
        assert "etcd is restored" in sojourn("recover", "--dir", cluster.dir, "--without", *lost).stdout
    assert f"remove-collector {lost[1]}" in sojourn("remove-collector", lost[0], "--dir", cluster.dir).stdout
    sojourn("remove-collector", lost[1], "--dir", cluster.dir)
    sojourn("recover", "--dir", cluster.dir)

    wait_for(lambda: not cluster.get("status")["problems"])
    assert len(cluster.get("status")["collectors"]) == size - 2
    assert rows and cluster.rows(**window) == rows
    play(cluster, START + 7200)
