#!/usr/bin/python3
# bug: rigger-3, slow
"""Sites a and b are on Red, c and d on Blue. Red fails at a and Blue at d for the same 10 s. Red's incident is said to
be at no one site, and holds b <-> d, which Blue took down.
--control: Blue fails 20 s later."""
import json
import struct
import sys
import tempfile
import traceback
from pathlib import Path

from frames import Packet
from harness import Cluster, sojourn
from known_traffic import START
from test_report import CLOCK, Traffic


def shows(folder):
    network = "sampling.one_in = 1\nmatching.loss_wait_ms = 500\nsla = [{max_loss_percent = 1}]\n"
    for number, (site, carrier) in enumerate(zip("abcd", ("Red", "Red", "Blue", "Blue"))):
        network += f'[[site]]\nname = "{site}"\nprefixes = "10.{number}.0.0/16"\n[[probe]]\nname = "{site}-h1"\n'
        network += f'site = "{site}"\nposition = "handoff"\ncarrier = "{carrier}"\n{CLOCK}\n'
    traffic, fails = Traffic({}), {"a": 20, "d": 40 if "--control" in sys.argv else 20}
    for tick in range(3500):
        for number, path in enumerate(("ab", "ba", "ac", "ca", "cd", "dc", "bd", "db"), 8 * tick):
            ends = [f"10.{'abcd'.index(site)}.0.1" for site in path]
            packet = Packet(*ends, 17, 5000, 7001, struct.pack("!Q", number), ip_id=number)
            traffic.see(f"{path[0]}-h1", tick / 50, packet)
            if not any(site in path and start < tick / 50 < start + 10 for site, start in fails.items()):
                traffic.see(f"{path[1]}-h1", tick / 50 + 0.02, packet)
    cluster = Cluster(folder, network, 1)
    try:
        cluster.start()
        traffic.play(cluster, 0, 70)
        ask = ["--start", START, "--end", START + 70, "--format", "jsonl", "--carrier", "Red"]
        incidents = [json.loads(line) for line in sojourn("incidents", "--dir", cluster.dir, *ask).stdout.splitlines()]
    finally:
        cluster.stop()
    paths = [path["src_site"] + path["dst_site"] for incident in incidents for path in incident["paths"]]
    print([incident["summary"] for incident in incidents], paths)
    return "bd" in paths


try:
    with tempfile.TemporaryDirectory() as name:
        code = int(shows(Path(name)))
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
