"""A trace carries 32 bits of a packet's core, so among many lost packets one may match a stranger's by chance."""

import json
import runpy
import subprocess
from pathlib import Path

from harness import HarnessError, sojourn

RIG = Path(__file__).resolve().parents[1] / "rig"
START = 1799570403
# With this traffic, 2 of 52 random secrets gave such a match.
SECRET = "1bc97609936a7a7de4377cbacb054e01161c2e931bb6cff2c3b56efc531112a9"


def test_a_busy_hubs_own_traffic_excuses_no_loss_on_its_leg(tmp_path):
    world = runpy.run_path(RIG / "fault_world.py")["World"](sites=["ops", "hub", "north", "east37"], rate=200)
    world.senders, world.groups, world.rates = ["north", "hub"], [], {("hub", "east37"): 3000}
    world.spells = [("hub-blue", "ops-blue", 42, 4, 10000, 0)]
    (tmp_path / "plan").write_text(world.plan(START, 200))
    (tmp_path / "network.toml").write_text(world.file())
    (tmp_path / "hash.secret").write_text(SECRET)
    subprocess.run(["gcc", "-O2", "-o", tmp_path / "tap", RIG / "fault_tap.c"], check=True)
    options = ["--config", tmp_path / "network.toml", "--secrets", tmp_path, "--format", "jsonl"]
    for index, probe in enumerate(world.probes):
        with open(tmp_path / probe, "wb") as capture:
            words = [tmp_path / "tap", tmp_path / "plan", "tap", index, (START + 30) * 10**9, START + 55]
            subprocess.run(list(map(str, words)), stdout=capture, check=True)
        options += ["--capture", f"{probe}={tmp_path / probe}"]
    rows = map(json.loads, sojourn("analyze", *options).stdout.splitlines())
    path = ("north", "ops", "leg", "hub-blue", START + 43)
    (row,) = (r for r in rows if (r["src_site"], r["dst_site"], r["segment"], r["from"], r["time"]) == path)
    if row["lost"] < 100:
        raise HarnessError(f"no outage: {row}")
    assert row["unknown"] == 0, row["unknown_because"]
