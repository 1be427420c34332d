"""What keeps a cluster going when files are large, readers are careless and probes are no longer welcome."""

import random
import shutil
import signal
import socket
import subprocess
import time

from harness import SOJOURN, sojourn, wait_for
from known_traffic import NETWORK, TWO_EDGES, play


def with_prefixes(count, seed):
    numbers = random.Random(seed).sample(range(11 << 24, 100 << 24), count)
    prefixes = ",".join(f'"{socket.inet_ntoa(number.to_bytes(4, "big"))}/32"' for number in numbers)
    return NETWORK.replace('"10.2.0.0/16",', f'"10.2.0.0/16",{prefixes},')


def test_a_network_of_200_000_prefixes_forms_and_changes(start_cluster):
    cluster = start_cluster(with_prefixes(200_000, seed=0))
    play(cluster)
    for version in range(2, 6):
        cluster.config.write_text(with_prefixes(200_000, seed=version))
        sojourn("apply", "--config", cluster.config, "--dir", cluster.dir)
        for collector in range(3):
            wait_for(lambda: cluster.get("status", collector)["network_version"] == version)


def start_probe(cluster, name, log, *options):
    return cluster.run(name, "--read", "-", *options, stdin=subprocess.PIPE, stderr=log.open("w"))


def test_a_removed_probe_gets_no_later_network_file(start_cluster, tmp_path):
    spare = '[[probe]]\nname = "west-e2"\nsite = "west"\nposition = "edge"\n'
    cluster = start_cluster(TWO_EDGES + spare, collectors=1)
    for name in ("west-e1", "west-e2"):
        start_probe(cluster, name, tmp_path / f"{name}.log")
    saved = {name: cluster.dir / cluster.process(name)["data_dir"] / "directory" for name in ("west-e1", "west-e2")}
    wait_for(lambda: all(file.exists() for file in saved.values()))

    changed = tmp_path / "changed.toml"
    changed.write_text(TWO_EDGES + "# confidential\n")
    sojourn("apply", "--config", changed, "--dir", cluster.dir)
    wait_for(lambda: b"confidential" in saved["west-e1"].read_bytes())
    time.sleep(2)
    assert b"confidential" not in saved["west-e2"].read_bytes()


def test_a_replaced_key_is_turned_away(start_cluster, tmp_path):
    cluster = start_cluster(TWO_EDGES, collectors=1)
    secrets, stolen = cluster.dir / "secrets", tmp_path / "stolen"
    shutil.copytree(secrets, stolen)
    (secrets / "probe" / "west-e1.key").unlink()
    assert (
        "Replaced the key of probe west-e1" in sojourn("certs", "--config", cluster.config, "--secrets", secrets).stdout
    )

    command = cluster.process("west-e1")["command"]
    with_old_key = [stolen if word == str(secrets) else word for word in command]
    assert with_old_key != command
    thief = cluster.spawn([*with_old_key, "--read", "-"], stdin=subprocess.PIPE)
    wait_for(lambda: "its key has been replaced" in (cluster.dir / "logs" / "c1.log").read_text())
    thief.kill()
    thief.wait()
    start_probe(cluster, "west-e1", tmp_path / "probe.log")
    wait_for(lambda: "reporting to collector c1" in (tmp_path / "probe.log").read_text())


def test_up_stops_at_a_signal_while_it_waits(start_cluster):
    cluster = start_cluster(TWO_EDGES, collectors=1)
    cluster.stop_and_keep_ports()
    up = cluster.spawn([SOJOURN, "up", "--config", cluster.config, "--dir", cluster.dir], stderr=subprocess.PIPE)
    assert b"waiting for port" in up.stderr.readline()
    up.send_signal(signal.SIGTERM)
    assert up.wait(10) == 0
