#!/usr/bin/env python3
"""`plan` says that a site's reports fit, and the probe sheds at that very load.

Forty sites, one hand-off each, 1 in 16. north's link is LINK Mb/s. Its probe is fed SHARE of the most packets a second
for which `plan` exits 0, spread over 39 sites and 390 steady UDP flows. --control feeds a tenth of that load.
"""
import random, re
from rig import *

LINK, PEERS = int(os.environ.get("LINK", 20)), int(os.environ.get("PEERS", 39))
SHARE = 0.05 if CONTROL else float(os.environ.get("SHARE", 0.5))


@contextlib.contextmanager
def quietly():
    with contextlib.suppress(OSError):
        yield


@quietly()
def feed(pipe, rate):
    pipe.write(PCAP_HEADER)
    began, number = time.time(), 0
    for tick in range(100_000):
        time.sleep(max(0, began + (tick + 1) / 20 - time.time()))
        frames, count = [], rate // 20
        for index in range(count):
            number += 1
            flow = random.randrange(PEERS * 10)
            here, there = bytes([10, 1, 0, 1 + flow % 5]), bytes([10, 2 + flow // 10, 0, 1])
            frame = struct.pack(
                "!BBHHHBBH8sHHHHQ",
                0x45,
                0,
                36,
                number % 65536,
                0,
                64,
                17,
                0,
                here + there if flow % 10 < 5 else there + here,
                4000,
                7000,
                16,
                0,
                number,
            )
            frames.append(record(int((began + (tick + index / count) / 20) * 1e6), frame))
        pipe.write(b"".join(frames))


def test(folder):
    rig = Rig(folder, collectors=1)
    names = ["north"] + [f"s{n}" for n in range(PEERS)]
    rig.config.write_text(
        "".join(
            f'[[site]]\nname = "{name}"\nprefixes = ["10.{n + 1}.0.0/16"]\nlink_mbps = {2000 if n else LINK}\n[[probe]]\nname = "{name}-h"\n'
            f'site = "{name}"\nposition = "handoff"\nclock = {{ source = "declared", max_error_us = 10 }}\n'
            for n, name in enumerate(names)
        )
    )
    plan = lambda rate: rig.run("plan", rig.config, "--packets-per-second", rate, quiet=True)
    low, high = 0, 1 << 22
    while high - low > 1:
        middle = (low + high) // 2
        low, high = (middle, high) if plan(middle).returncode == 0 else (low, middle)
    rate = int(low * SHARE)
    say(
        f"plan passes up to {low} packets/s; at {rate}:",
        next(l for l in plan(rate).stdout.splitlines() if l.startswith("north")),
    )
    rig.start("e1", "c1")
    wait_for(rig.ready, 60, "the collector")
    probe = rig.spawn(
        "north-h",
        [
            SOJOURN,
            "probe",
            "--name",
            "north-h",
            "--data-dir",
            rig.data("north-h"),
            "--secrets",
            rig.secrets,
            "--config",
            rig.config,
            "--read",
            "-",
            "--metrics",
            "127.0.0.1:9900",
            *rig.options("--collector", rig.members),
        ],
        stdin=subprocess.PIPE,
    )
    threading.Thread(target=feed, args=(probe.stdin, rate), daemon=True).start()
    time.sleep(15)
    metric = lambda name: float(
        re.search(
            rf"^\w+{name}\S* (\S+)", urllib.request.urlopen("http://127.0.0.1:9900/metrics").read().decode(), re.M
        )[1]
    )
    before, halvings = [metric("wire_bytes_sent_total"), metric("records_sent_total")], []
    for _ in range(20):
        time.sleep(1)
        halvings.append(int(metric("sampling_halvings")))
    wire, records = metric("wire_bytes_sent_total") - before[0], metric("records_sent_total") - before[1]
    say("halvings each second:", halvings, (folder / "north-h.log").read_text().splitlines()[-1:])
    return not any(halvings), (
        f"`plan` exits 0 at {rate} packets/s; the probe shed in {sum(map(bool, halvings))} of 20 s, sent {records / 20:.0f} of "
        f"{rate / 16:.0f} records/s, at {wire / max(records, 1):.1f} bytes each"
    )


main(test)
