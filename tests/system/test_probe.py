"""The probe, `certs` and `plan` as processes: their errors, signals, spool and metrics."""

import re
import shutil
import signal
import socket
import struct
import subprocess
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from harness import SOJOURN, sojourn, wait_for
from known_traffic import TWO_EDGES

PCAP_HEADER = struct.pack("IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
START = 1_700_000_000


def record(stamp, number):
    packet = struct.pack("!BBHIBBH4B4BHHHHQ", 0x45, 0, 36, 0, 64, 17, 0, 10, 1, 0, 1, 10, 2, 0, 1, 9, 9, 16, 0, number)
    return struct.pack("IIII", int(stamp), int(stamp % 1 * 1e6), len(packet), len(packet)) + packet


def write_capture(path, delay=0.0):
    """100 packets a second for 10 s."""
    path.write_bytes(PCAP_HEADER + b"".join(record(START + number / 100 + delay, number) for number in range(1000)))
    return path


def start_stream(cluster, name, *arguments, burst=1):
    """`burst` packets every 10 ms."""
    probe = cluster.run(name, "--read", "-", *arguments, stdin=subprocess.PIPE, bufsize=0)

    def feed():
        try:
            probe.stdin.write(PCAP_HEADER)
            while probe.stdin.write(b"".join(record(time.time(), time.time_ns()) for _ in range(burst))):
                time.sleep(0.01)
        except BrokenPipeError:
            probe.stdin.close()

    threading.Thread(target=feed, daemon=True).start()
    return probe


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def fetch(address, route):
    try:
        with urllib.request.urlopen(f"http://{address}{route}", timeout=10) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None, ""


def metric(address, name):
    values = dict(line.rsplit(" ", 1) for line in fetch(address, "/metrics")[1].splitlines())
    return float(values.get(f"sojourn_probe_{name}", 0))


@pytest.fixture
def alone(tmp_path):
    """The options of a probe whose collector is not running."""
    (tmp_path / "network.toml").write_text(TWO_EDGES)
    sojourn("certs", "--config", tmp_path / "network.toml", "--secrets", tmp_path / "secrets")
    return {
        "--config": tmp_path / "network.toml",
        "--name": "west-e1",
        "--data-dir": tmp_path / "data",
        "--secrets": tmp_path / "secrets",
        "--collector": f"c1={free_address()}",
        "--read": write_capture(tmp_path / "west.pcap"),
    }


def failure_of(options):
    done = sojourn("probe", *[word for pair in options.items() if pair[1] for word in pair], check=False, timeout=30)
    assert done.returncode != 0
    return done.stderr


@pytest.mark.parametrize(
    "change, cause",
    [
        ({"--name": "nobody"}, 'no probe "nobody"'),
        ({"--collector": None}, "no collector is known"),
        ({"--secrets": "absent"}, "cannot read the certificate"),
        ({"--read": "absent.pcap"}, "absent.pcap"),
        ({"--read": None, "--interface": "absent0"}, "absent0"),
        ({"--data-dir": "/dev/null/data"}, "cannot create the folder"),
    ],
)
def test_a_mistake_is_named(alone, change, cause):
    assert cause in failure_of(alone | change)


def test_a_port_in_use_is_named(alone):
    with socket.create_server(("127.0.0.1", 0)) as server:
        assert "in use" in failure_of(alone | {"--metrics": f"127.0.0.1:{server.getsockname()[1]}"})


def test_another_deployments_certificate_is_named(alone, start_cluster):
    collector = start_cluster(TWO_EDGES, 1).collectors[0]
    assert "certificate is not valid" in failure_of(alone | {"--collector": f"c1={collector['address']}"})


def test_a_live_probe_that_has_reported_before_spools_while_its_certificate_is_refused(alone, start_cluster):
    cluster = start_cluster(TWO_EDGES, 1)
    first = cluster.run("west-e1", "--read", "-", stdin=subprocess.PIPE)
    data = Path(cluster.process("west-e1")["data_dir"])
    wait_for(lambda: (data / "directory").exists() and b"west-e1" in (data / "directory").read_bytes())
    first.terminate()
    first.wait(30)
    options = alone | {"--collector": f"c1={cluster.collectors[0]['address']}", "--data-dir": data, "--read": "-"}
    command = [SOJOURN, "probe", *[word for pair in options.items() for word in pair]]
    second = cluster.spawn(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert any("certificate is not valid" in line for line in second.stderr)
    with pytest.raises(subprocess.TimeoutExpired):
        second.wait(2)


def test_the_key_of_a_probe_that_has_left_the_file_can_be_replaced(alone):
    secrets = alone["--secrets"]
    alone["--config"].write_text(TWO_EDGES.replace("west-e1", "west-e2"))
    (secrets / "probe" / "west-e1.key").unlink()
    assert (
        "Replaced the key of probe west-e1"
        in sojourn("certs", "--config", alone["--config"], "--secrets", secrets).stdout
    )
    assert (secrets / "keys.txt").read_text().count("probe/west-e1 ") == 2


def test_bundles_hold_no_key_but_their_own(tmp_path, alone):
    servers = ["--collector", "c1=one.example:7441", "--etcd", "e1=192.0.2.1:2379"]
    sojourn(
        "certs", "--config", alone["--config"], "--secrets", alone["--secrets"], *servers, "--bundles", tmp_path / "b"
    )
    private = [path for path in (tmp_path / "b").rglob("*") if path.is_file() and path.suffix != ".pem"]
    assert {path.stat().st_mode & 0o777 for path in private} == {0o600}
    assert sorted(str(path.relative_to(tmp_path / "b")) for path in private) == [
        "admin-admin/admin/admin.key",
        "admin-admin/keys.txt",
        "collector-c1/collector/c1.key",
        "collector-c1/etcd-client/c1.key",
        "collector-c1/keys.txt",
        "etcd-e1/etcd/e1.key",
        "probe-east-e1/hash.secret",
        "probe-east-e1/keys.txt",
        "probe-east-e1/probe/east-e1.key",
        "probe-west-e1/hash.secret",
        "probe-west-e1/keys.txt",
        "probe-west-e1/probe/west-e1.key",
    ]
    listed = (tmp_path / "b" / "probe-west-e1" / "keys.txt").read_text()
    assert re.fullmatch(r"#sha256 [0-9a-f]{64}\n(\S+ [0-9a-f]{64}\n){5}", listed)


def test_plan_refuses_a_load_that_cannot_fit_and_names_the_rate_that_would(tmp_path):
    (tmp_path / "fast.toml").write_text(TWO_EDGES.replace("prefixes", "link_mbps = 2000\nprefixes"))
    assert "1 in 1" in sojourn("plan", tmp_path / "fast.toml", "--packets-per-second", 1000).stdout
    done = sojourn("plan", tmp_path / "fast.toml", check=False)
    assert done.returncode == 1 and "set one_in = 2" in done.stderr


def test_plan_sizes_a_star_by_what_its_sites_state(tmp_path):
    def plan(at_hubs, at_branches, *options):
        text = ""
        for n in range(100):
            text += f'[[site]]\nname = "s{n}"\nprefixes = "10.{n}.0.0/16"\n'
            text += f"link_mbps = 10000\n{at_hubs}\n" if n < 2 else f"link_mbps = 100\n{at_branches}\n"
            text += f'[[probe]]\nname = "p{n}"\nsite = "s{n}"\nposition = "edge"\n'
        (tmp_path / "star.toml").write_text(text)
        return sojourn("plan", tmp_path / "star.toml", *options, check=False)

    def gb_for_hours(done):
        return float(re.search(r"([\d.]+) for hours", done.stdout)[1])

    assert "do not fit" in plan("", "").stderr
    rest = ["--packets-per-second", 16000]
    mesh = plan("packets_per_second = 784000", "", *rest)
    star = plan("packets_per_second = 784000", 'packets_per_second = 16000\ntalks_to = ["s0", "s1"]')
    for done in mesh, star:
        assert done.returncode == 0 and "For 196000 records/s" in done.stdout
    assert abs(gb_for_hours(mesh) / gb_for_hours(star) - 100 * 99 / (2 + 4 * 98)) < 0.1
    assert "For 198000 records/s" in plan("packets_per_second = 784000\nwatched_per_second = 1000", "", *rest).stdout
    assert "give a number" in plan("", "", "--packets-per-second", "nan").stderr


def test_check_and_plan_size_a_measured_link_between_collectors(tmp_path):
    site = re.search(r'name = "(\w+)"', TWO_EDGES)[1]

    def run(command, link_mbps, behind, *options):
        text = TWO_EDGES.replace("prefixes", f"link_mbps = {link_mbps}\nprefixes") if link_mbps else TWO_EDGES
        for n in range(1, 4):
            text += f'[[collector]]\nname = "c{n}"\naddress = "127.0.0.1:744{n}"\n'
            text += f'site = "{site}"\n' if n <= behind else ""
        (tmp_path / "network.toml").write_text(text)
        return sojourn(command, tmp_path / "network.toml", *options, check=False)

    between = f'the link of site "{site}" lies between c1 and the other collectors'
    refused = run("check", 10, 1)
    assert refused.returncode == 1 and "move the collectors" in refused.stderr
    for link_mbps in 200, None:
        noted = run("check", link_mbps, 1)
        assert noted.returncode == 0 and between in noted.stdout
    for behind in 0, 3:
        together = run("check", 10, behind)
        assert together.returncode == 0 and "lies between" not in together.stdout

    load = ["--packets-per-second", 500]
    refused = run("plan", 100, 1, *load)
    assert refused.returncode == 1 and between in refused.stderr
    planned = run("plan", re.search(r"one of (\d+) Mb/s", refused.stderr)[1], 1, *load)
    assert planned.returncode == 0 and "Mb/s each way on average" in planned.stdout


@pytest.mark.parametrize(
    "command",
    [
        ["check"],
        ["up", "--dir", "unused"],
        ["apply", "--dir", "unused"],
        ["collector", "--name", "c1", "--data-dir", "unused", "--secrets", "unused", "--etcd", "127.0.0.1:1"],
    ],
)
def test_a_link_too_thin_for_empty_batches_is_refused_everywhere(tmp_path, command):
    (tmp_path / "thin.toml").write_text(TWO_EDGES.replace('name = "west"', 'name = "west"\nlink_mbps = 1'))
    done = sojourn(*command, "--config", "thin.toml", check=False, cwd=tmp_path)
    assert done.returncode == 1 and "raise its link_mbps" in done.stderr


def test_a_file_read_while_collectors_are_frozen_survives_a_kill_and_counts_once(tmp_path, start_cluster):
    cluster = start_cluster(TWO_EDGES)
    west, metrics = write_capture(tmp_path / "west.pcap"), free_address()
    for collector in cluster.collectors:
        cluster.signal(collector["name"], signal.SIGSTOP)
    first = cluster.run("west-e1", "--read", west, "--metrics", metrics)
    wait_for(lambda: metric(metrics, "unacknowledged_batches") == 40)
    assert fetch(metrics, "/healthz") == (503, "no collector is in reach\n")
    first.kill()
    first.wait()
    for collector in cluster.collectors:
        cluster.signal(collector["name"], signal.SIGCONT)

    assert cluster.run("west-e1", "--read", west).wait(60) == 0
    assert cluster.run("east-e1", "--read", write_capture(tmp_path / "east.pcap", 0.02)).wait(60) == 0
    seconds = {"segment": "wan", "src_site": "west", "state": "final", "start": START + 1, "end": START + 9}
    wait_for(lambda: len(cluster.rows(**seconds)) == 8)
    assert [(row["sent"], row["delivered"]) for row in cluster.rows(**seconds)] == [(100, 100)] * 8


def test_a_stream_outlives_its_data_folder_and_stops_cleanly(start_cluster):
    cluster = start_cluster(TWO_EDGES)
    metrics = free_address()
    probe = start_stream(cluster, "west-e1", "--metrics", metrics)
    wait_for(lambda: fetch(metrics, "/healthz") == (200, "ok\n"))
    if shutil.which("promtool"):
        subprocess.run(["promtool", "check", "metrics"], input=fetch(metrics, "/metrics")[1], text=True, check=True)
    assert fetch(metrics, "/")[0] == 404

    second = cluster.run("west-e1", "--read", "-", stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert "in use by another process" in second.communicate()[1]

    shutil.rmtree(cluster.process("west-e1")["data_dir"] + "/spool")
    acknowledged = metric(metrics, "reports_acknowledged_total")
    wait_for(lambda: metric(metrics, "reports_acknowledged_total") > acknowledged + 8)
    assert metric(metrics, "spool_lost_seconds_total") == 0
    probe.terminate()
    assert probe.wait(10) == 0
