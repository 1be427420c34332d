"""Made-up captures, which a probe each replays into `sojourn up`."""
import json
import random
import shutil
import socket
import struct
import subprocess
import time

from rig.flow_lists import FLAGS, SOJOURN, need, wait_for

SECONDS = 10


def network(prefixes, vias, probes, one_in=1):
    """`probes` gives each hand-off's carrier, and None for an edge."""
    text = f"[sampling]\none_in = {one_in}\n"
    for site, listed in prefixes.items():
        text += f'[[site]]\nname = "{site}"\nprefixes = {json.dumps(listed)}\nlink_mbps = 2000\n'
        text += f'via = ["{vias[site]}"]\n' if site in vias else ""
    for probe, carrier in probes.items():
        text += (
            f'[[probe]]\nname = "{probe}"\nsite = "{probe[:-3]}"\nclock = {{source = "declared", max_error_us = 25}}\n'
        )
        text += f'position = "handoff"\ncarrier = "{carrier}"\n' if carrier else 'position = "edge"\n'
    return text


def frame(src, dst, number, ttl, payload):
    header = struct.pack(
        "!BBHHHBBH4s4s",
        0x45,
        0,
        28 + len(payload),
        number,
        0x4000,
        ttl,
        17,
        0,
        socket.inet_aton(src[0]),
        socket.inet_aton(dst[0]),
    )
    checksum = -sum(struct.unpack("!10H", header)) % 0xFFFF
    udp = struct.pack("!4H", src[1], dst[1], 8 + len(payload), 0)
    return (
        bytes.fromhex("0200000000010200000000020800")
        + header[:10]
        + struct.pack("!H", checksum)
        + header[12:]
        + udp
        + payload
    )


def quiet_taps(prefixes, probes):
    """Each probe's local frames, by microseconds from the start of the traffic."""
    chance, taps = random.Random(0), {}
    for probe in probes:
        local = [(prefixes[probe[:-3]][0].replace("0.0/16", f"9.{host}"), 9) for host in (1, 2)]
        taps[probe] = [
            (at, frame(*local, 0, 64, chance.randbytes(32)))
            for at in range(-3_000_000, (SECONDS + 6) * 10**6, 10_000)
        ]
    return taps


def replay(rig, network_text, taps):
    (rig.folder / "network.toml").write_text(network_text)
    log = dict(stdin=subprocess.DEVNULL, stdout=(rig.folder / "log").open("w"), stderr=subprocess.STDOUT)
    rig.demo = subprocess.Popen(
        [SOJOURN, "up", "--config", rig.folder / "network.toml", "--dir", rig.folder / "up"], **log
    )
    rig.zero = int(time.time()) // 60 * 60 - 300
    for probe, frames in taps.items():
        records = (
            struct.pack("<4I", *divmod(rig.zero * 10**6 + at, 10**6), len(data), len(data)) + data
            for at, data in sorted(frames)
        )
        (rig.folder / f"{probe}.pcap").write_bytes(
            struct.pack("<IHH4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(records)
        )
    wait_for((rig.folder / "up" / "cluster.json").exists, "the cluster", 90)
    rig.cluster = json.loads((rig.folder / "up" / "cluster.json").read_text())
    rig.api = rig.cluster["collectors"][0]["api"]
    probes = [
        subprocess.Popen([*one["command"], "--read", rig.folder / f"{one['name']}.pcap"], **log)
        for one in rig.cluster["probes"]
    ]
    try:
        need(not any(probe.wait(90) for probe in probes), "a probe failed")
    finally:
        for probe in probes:
            probe.kill()

    def is_final(page):
        return page["rows"] and not page["omissions"] and all(row["state"] == "final" for row in page["rows"])

    wait_for(lambda: is_final(rig.get("paths", start=rig.zero, end=rig.zero + SECONDS + 1)), "final rows")


def open_browser(rig):
    from selenium import webdriver
    from selenium.webdriver.chrome.service import Service

    options = webdriver.ChromeOptions()
    for flag in [*FLAGS, f"--user-data-dir={rig.folder}/browser"]:
        options.add_argument(flag)
    rig.driver = webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
