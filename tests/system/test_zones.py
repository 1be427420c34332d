"""A whole zone of real processes fails with its etcd member, and the commands that name zones."""

import signal
import time

import pytest
from browser import Page, chromium
from harness import sojourn, wait_for
from live_network import NETWORK, LiveNetwork
from test_faults import check, has_recovered, kill
from test_monitoring import scrape


def names_in(cluster, zone):
    return [entry["name"] for entry in cluster.collectors + cluster.etcd if entry["zone"] == zone]


def with_collectors(*zones):
    text = NETWORK.replace("prefixes =", "link_mbps = 1000\nprefixes =")
    for number, zone in enumerate(zones, 1):
        text += f'[[collector]]\nname = "c{number}"\naddress = "127.0.0.1:{7440 + number}"\n'
        text += f'zone = "{zone}"\n' if zone else ""
    return text


def assert_in_time(live, seconds, collector):
    """Each second from just before now, and for so many more, turns final within 10 s of its end."""
    now = int(time.time())
    for second in range(max(now - 3, live.begin), now + seconds):
        live.await_final(second, collector)
        assert time.time() < second + 1 + 10


@pytest.fixture
def live(start_cluster):
    network = LiveNetwork(start_cluster(NETWORK, collectors=6, zones=3))
    network.start({})
    yield network
    network.stop()


@pytest.mark.deadline
def test_a_zone_is_killed_with_its_etcd_member_and_comes_back_on_empty_disks(live):
    cluster = live.cluster
    names = names_in(cluster, "z1")
    assert names == ["c1", "c4", "e1"]
    kill(cluster, *names, empty_disk=True)
    assert_in_time(live, 12, collector=1)
    status = cluster.get("status", 1)
    assert [collector["zone"] for collector in status["collectors"]] == ["z1", "z2", "z3"] * 2
    assert 'all of zone "z1" is out of reach: c1, c4' in status["problems"]
    for name in names:
        cluster.run(name)
    wait_for(lambda: has_recovered(cluster, 0))
    check(live, collectors=range(6))


@pytest.mark.deadline
def test_a_zone_freezes_with_its_etcd_member(live):
    names = names_in(live.cluster, "z3")
    for name in names:
        live.cluster.signal(name, signal.SIGSTOP)
    try:
        assert_in_time(live, 12, collector=0)
    finally:
        for name in names:
            live.cluster.signal(name, signal.SIGCONT)
    check(live, collectors=range(6))


def test_zones_outlast_a_restart_and_add_collector_changes_one(start_cluster):
    cluster = start_cluster(NETWORK, zones=3)
    cluster.stop()
    refused = sojourn("up", "--config", cluster.config, "--dir", cluster.dir, "--zones", 2, check=False)
    assert refused.returncode != 0 and "not made with --zones 2" in refused.stderr
    cluster.zones = None
    cluster.start()
    assert [entry["zone"] for entry in cluster.collectors + cluster.etcd] == ["z1", "z2", "z3"] * 2
    moved = sojourn("add-collector", f"c3={cluster.process('c3')['address']}", "--zone", "z1", "--dir", cluster.dir)
    assert "only two zones" in moved.stdout
    status = cluster.get("status")
    assert [collector["zone"] for collector in status["collectors"]] == ["z1", "z2", "z1"]
    assert any("only two zones" in problem for problem in status["problems"])


def test_the_console_and_the_metrics_give_each_collectors_zone(start_cluster):
    first = start_cluster(NETWORK, zones=3).collectors[0]
    assert 'sojourn_cluster_collector_reachable{collector="c2",zone="z2"}' in scrape(first)
    with chromium() as driver:
        page = Page(driver)
        page.open(first["api"], "fleet")
        assert "c3 zone z3" in page.text("#collectors", "c1 zone z1")


def test_up_refuses_more_zones_than_collectors(tmp_path):
    (tmp_path / "n.toml").write_text(NETWORK)
    refused = sojourn("up", "--config", tmp_path / "n.toml", "--dir", tmp_path / "up", "--zones", 4, check=False)
    assert refused.returncode != 0 and "--zones 4 needs as many collectors" in refused.stderr


@pytest.mark.parametrize(
    "zones, note",
    [
        ("abc", None),
        ("aabbc", None),
        ([None] * 3, None),
        ("aaa", 'every collector is in zone "a"'),
        ("aabb", "only two zones"),
        ("aaabc", 'zone "a" has 3 of the 5 collectors'),
        ([*"abc", None], "no zone is given for c4"),
    ],
)
def test_check_names_a_layout_that_cannot_lose_a_zone(tmp_path, zones, note):
    (tmp_path / "n.toml").write_text(with_collectors(*zones))
    notes = [line for line in sojourn("check", tmp_path / "n.toml").stdout.splitlines()[1:] if "zone" in line]
    assert [note in line for line in notes] == ([True] if note else [])
