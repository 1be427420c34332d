"""What keeps a cluster going when files are large, readers are careless and probes are no longer welcome."""

import asyncio
import contextlib
import os
import random
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import threading
import time

import pytest
from harness import SOJOURN, sojourn, wait_for
from known_traffic import NETWORK, NORTH, SECONDS, START, TWO_EDGES, play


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


@contextlib.contextmanager
def relay(address, sent, bytes_per_second=1e9, as_server=None, as_client=None):
    """Gives an address that leads to `address`, and adds to `sent` what callers say. It can end TLS."""

    async def pump(reader, writer, record):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(4096):
                record.extend(data)
                writer.write(data)
                await asyncio.sleep(len(data) / bytes_per_second)

    async def serve(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*address.split(":"), ssl=as_client)
        await asyncio.gather(pump(reader, far_writer, sent), pump(far_reader, writer, bytearray()))

    async def run():
        async with await asyncio.start_server(serve, sock=listener, ssl=as_server):
            await asyncio.to_thread(done.wait)

    listener, done = socket.create_server(("127.0.0.1", 0)), threading.Event()
    own_address = "127.0.0.1:%d" % listener.getsockname()[1]
    thread = threading.Thread(target=asyncio.run, args=[run()])
    thread.start()
    try:
        yield own_address
    finally:
        done.set()
        thread.join()


def test_a_large_network_file_crosses_a_slow_link_to_etcd(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop_and_keep_ports()
    cluster.run("e1")
    cluster.config.write_text(with_prefixes(50_000, seed=0))
    command, sent = cluster.process("c1")["command"], bytearray()
    with relay(cluster.process("e1")["address"], sent, bytes_per_second=250_000) as slow:
        command[command.index("--etcd") + 1] = slow
        collector = cluster.run("c1")
        sojourn("apply", "--config", cluster.config, *reaching(cluster), timeout=60)
        assert len(sent) > 300_000
        collector.kill()
        collector.wait()
        shutil.rmtree(cluster.process("c1")["data_dir"])
        cluster.run("c1")

        def version():
            with contextlib.suppress(OSError):
                return cluster.get("status")["network_version"]

        wait_for(lambda: version() == 2)


def reaching(cluster):
    return ["--secrets", cluster.dir / "secrets", "--collector", "c1=" + cluster.process("c1")["address"]]


def test_no_payload_leaves_a_probe(start_cluster, tmp_path):
    """Random bytes cannot be compressed, so any that were sent would show as they are."""
    cluster = start_cluster(TWO_EDGES, collectors=1)
    payloads = [random.Random(number).randbytes(200) for number in range(500)]
    records = [struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)]
    for number, payload in enumerate(payloads):
        protocol, transport = [
            (17, struct.pack("!HHHH", 5000, 7000, 8 + len(payload), 0)),
            (6, struct.pack("!HHIIBBHHH", 5000, 443, number, 1, 5 << 4, 16, 512, 0, 0)),
            (1, struct.pack("!BBHHH", 8, 0, 0, 1, number)),
            (253, b""),
        ][number % 4]
        size = 20 + len(transport + payload)
        header = struct.pack("!BBHHHBBH8B", 0x45, 0, size, number, 0, 64, protocol, 0, 10, 1, 0, 1, 10, 2, 0, 1)
        records.append(
            struct.pack("<IIII", START + number // 100, number % 100 * 10**4, size, size)
            + header
            + transport
            + payload
        )
    (tmp_path / "in.pcap").write_bytes(b"".join(records))

    secrets, sent = cluster.dir / "secrets", bytearray()
    as_server, as_client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context(
        cafile=secrets / "ca.pem"
    )
    as_server.load_cert_chain(secrets / "collector/c1.pem", secrets / "collector/c1.key")
    as_client.load_cert_chain(secrets / "probe/west-e1.pem", secrets / "probe/west-e1.key")
    command = cluster.process("west-e1")["command"]
    with relay(cluster.process("c1")["address"], sent, as_server=as_server, as_client=as_client) as tapped:
        command[command.index("--collector") + 1] = "c1=" + tapped
        assert cluster.run("west-e1", "--read", tmp_path / "in.pcap").wait(60) == 0

    assert 4 * len(payloads) < len(sent) < 40 * len(payloads), "every packet is reported, in far less than its size"
    pieces = {bytes(sent[at : at + 8]) for at in range(len(sent))}
    assert not any(payload[at : at + 8] in pieces for payload in payloads for at in range(len(payload) - 7))


def start_probe(cluster, name, log, *options):
    return cluster.run(name, "--read", "-", *options, stdin=subprocess.PIPE, stderr=log.open("w"))


def test_a_removed_probe_gets_no_later_network_file(start_cluster, tmp_path):
    spare = '[[probe]]\nname = "west-e2"\nsite = "west"\nposition = "edge"\n'
    cluster = start_cluster(TWO_EDGES + spare, collectors=1)
    for name in ("west-e1", "west-e2"):
        start_probe(cluster, name, tmp_path / f"{name}.log")
    saved = {name: cluster.dir / cluster.process(name)["data_dir"] / "directory" for name in ("west-e1", "west-e2")}
    wait_for(lambda: all(file.exists() and b"west-e2" in file.read_bytes() for file in saved.values()))

    changed = tmp_path / "changed.toml"
    changed.write_text(TWO_EDGES + "# confidential\n")
    sojourn("apply", "--config", changed, "--dir", cluster.dir)
    wait_for(lambda: b"confidential" in saved["west-e1"].read_bytes())
    time.sleep(2)
    assert b"confidential" not in saved["west-e2"].read_bytes()
    doctor = sojourn("doctor", "--config", cluster.config, "--name", "west-e2", *reaching(cluster))
    assert "no network file that lists this probe" in doctor.stdout


def test_a_replaced_key_is_turned_away(start_cluster, tmp_path):
    cluster = start_cluster(TWO_EDGES, collectors=1)
    secrets, stolen = cluster.dir / "secrets", tmp_path / "stolen"
    shutil.copytree(secrets, stolen)
    (secrets / "probe" / "west-e1.key").unlink()
    assert (
        "Replaced the key of probe west-e1" in sojourn("certs", "--config", cluster.config, "--secrets", secrets).stdout
    )

    doctor = ["doctor", "--config", cluster.config, "--name", "west-e1", *reaching(cluster)[2:], "--secrets"]
    assert "its key may have been replaced" in sojourn(*doctor, stolen, check=False).stdout
    assert sojourn(*doctor, stolen, check=False).returncode == 1
    assert "answers\n" in sojourn(*doctor, secrets).stdout

    command = cluster.process("west-e1")["command"]
    with_old_key = [stolen if word == str(secrets) else word for word in command]
    assert with_old_key != command
    thief = cluster.spawn([*with_old_key, "--read", "-"], stdin=subprocess.PIPE)
    wait_for(lambda: "its key has been replaced" in (cluster.dir / "logs" / "c1.log").read_text())
    thief.kill()
    thief.wait()
    start_probe(cluster, "west-e1", tmp_path / "probe.log")
    wait_for(lambda: "reporting to collector c1" in (tmp_path / "probe.log").read_text())


def test_a_replaced_hash_secret_makes_no_loss_while_only_some_probes_have_it(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    secrets, old = cluster.dir / "secrets", tmp_path / "old"
    shutil.copytree(secrets, old)
    (secrets / "hash.secret").write_text(random.Random(1).randbytes(32).hex() + "\n")
    sojourn("certs", "--config", cluster.config, "--secrets", secrets)
    command = cluster.process("ops-h1")["command"]
    for start, folder, counts in [(START, old, (0, 0, 100)), (START + 7200, secrets, (95, 5, 0))]:
        command[command.index("--secrets") + 1] = folder
        play(cluster, start)
        rows = cluster.rows(start=start, end=start + SECONDS, segment="wan", src_site=NORTH)
        assert [(row["delivered"], row["lost"], row["unknown"]) for row in rows] == [counts] * SECONDS
        assert ("settings_differ" in str(rows)) == (folder == old)


@pytest.mark.parametrize("kept_bytes", [0, 100])
def test_a_list_of_keys_that_was_cut_short_is_not_used(tmp_path, kept_bytes):
    config, secrets = tmp_path / "network.toml", tmp_path / "secrets"
    config.write_text(TWO_EDGES)
    common = ["--config", config, "--secrets", secrets, "--collector", "c1=127.0.0.1:1"]
    sojourn("certs", *common)
    os.truncate(secrets / "keys.txt", kept_bytes)
    for command in (["certs"], ["doctor", "--name", "west-e1"]):
        done = sojourn(*command, *common, check=False)
        assert done.returncode == 1 and "keys.txt is empty or damaged" in done.stdout + done.stderr


def test_a_list_of_keys_that_lacks_lines_or_is_gone_is_not_used(tmp_path):
    config, secrets = tmp_path / "network.toml", tmp_path / "secrets"
    config.write_text(TWO_EDGES)
    common = ["--config", config, "--secrets", secrets, "--collector", "c1=127.0.0.1:1"]
    sojourn("certs", *common)
    listed = secrets / "keys.txt"
    lines = listed.read_text().splitlines(keepends=True)

    def expect_refusals(cause):
        for command in (["doctor", "--name", "west-e1"], ["certs"]):
            done = sojourn(*command, *common, check=False)
            assert done.returncode == 1 and f"keys.txt is {cause}" in done.stdout + done.stderr

    for kept in (1, len(lines) - 1):
        listed.write_text("".join(lines[:kept]))
        expect_refusals("empty or damaged")
    listed.unlink()
    expect_refusals("missing")

    # The folders of 0.5.0, whose list has no digest, and of 0.3.0, which has none.
    for old in ("".join(lines[1:]), None):
        (secrets / "keys.begun").unlink()
        listed.write_text(old) if old else listed.unlink()
        sojourn("certs", *common)
        assert listed.read_text() == "".join(lines)


def test_up_stops_at_a_signal_while_it_waits(start_cluster):
    cluster = start_cluster(TWO_EDGES, collectors=1)
    cluster.stop_and_keep_ports()
    up = cluster.spawn([SOJOURN, "up", "--config", cluster.config, "--dir", cluster.dir], stderr=subprocess.PIPE)
    assert b"waiting for port" in up.stderr.readline()
    up.send_signal(signal.SIGTERM)
    assert up.wait(10) == 0
