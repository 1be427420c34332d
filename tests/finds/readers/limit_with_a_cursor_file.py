#!/usr/bin/python3 -B
# bug: readers-8, slow
"""`flows --follow --cursor-file F --limit 25` is run eight times, as a job that takes rows in batches would be.

A run that has had every row rightly waits for more, and is stopped. --control gives no limit.
"""

import subprocess

from rig.replayed_cluster import CONTROL, SOJOURN, T0, Traffic, main, network


def test(rig):
    rig.start(network({"a": {"a-h1": "Blue"}, "b": {"b-h1": "Blue"}}))
    traffic = Traffic()
    for tick in range(1800):
        traffic.send(tick / 30 + 0.005, "a-h1", "b-h1", "10.1.0.7", "10.2.0.9", port=7000 + tick % 30)
    rig.play(traffic, 0, 60)
    line = [SOJOURN, "flows", "--dir", rig.dir, "--start", T0, "--segment", "wan", "--format", "jsonl", "--follow"]
    line += ["--cursor-file", rig.folder / "place", *([] if CONTROL else ["--limit", 25])]
    with open(rig.folder / "rows", "a") as out:
        for _ in range(8):
            run = rig.spawn(line, stdout=out)
            try:
                assert run.wait(3) == 0, "the command refuses these options together"
            except subprocess.TimeoutExpired:
                run.terminate()
                run.wait()
    rows = (rig.folder / "rows").read_text().splitlines()
    is_broken = not len(set(rows)) == len(rows) == 1800
    return is_broken, f"8 runs printed {len(rows)} rows, of which {len(set(rows))} differ; 1800 are final"


main(test)
