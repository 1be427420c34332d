"""`analyze a.pcap b.pcap` puts hosts on the wrong side."""

import json
from dataclasses import replace

from harness import sojourn
from taps import MS, S, T0, World


def test_a_step_turns_no_hosts_round(tmp_path):
    world = World({"a": "e1", "b": "e1"})
    world.taps["b-e1"].stamp = lambda time: time + (2 * S if time > T0 + 4 * S else 0)
    for n in range(800):
        # Each half of the capture has hosts of its own, and only the later ones are answered.
        for src, dst in [("a", "b"), ("b", "a")][: 1 + n // 400]:
            hosts = {"src": world.host(src, number=1 + n // 400), "dst": world.host(dst, number=1 + n // 400)}
            world.send(T0 + n * 10 * MS, src, dst, replace(world.packet(src, dst), **hosts))
    world.chatter(T0 - S, T0 + 12 * S)
    world.write(tmp_path)
    run = sojourn("analyze", "--format=jsonl", "--rows=flow", tmp_path / "a-e1.pcap", tmp_path / "b-e1.pcap")
    rows = list(map(json.loads, run.stdout.splitlines()))
    assert {row["flow"]["src"] for row in rows if row["src_site"] == "a"} == {"10.1.0.1", "10.1.0.2"}
