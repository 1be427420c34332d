"""What a release's running cluster saved must verify for ever (tests/fixtures/README.md)."""

import json
import re
import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from harness import ROOT, Cluster, sojourn
from players import final_rows
from test_multicast import Feed, way
from test_report import apply

CLAIMS = ("rows.jsonl", "report.json")
TERMS = '\n[[watch]]\nname = "feed"\ndst = "239.0.0.0/8"\n[[sla]]\nmax_p99_delay_ms = 5\n'


@pytest.mark.parametrize("fixture", ["cluster-v6", "cluster-v7", "cluster-v8"])
def test_rows_and_a_report_verify_against_their_evidence_and_the_restored_backup(fixture, start_cluster, tmp_path):
    saved = shutil.copytree(ROOT / "tests/fixtures" / fixture, tmp_path / "saved")
    cluster = start_cluster((saved / "network.toml").read_text(), collectors=1)
    cluster.stop()
    shutil.rmtree(cluster.dir)
    sojourn("restore", "--from", saved / "backup", "--dir", cluster.dir, "--collectors", 1)
    cluster.start()
    for name in CLAIMS:
        sojourn("verify", saved / name, "--dir", cluster.dir)
        said = sojourn("verify", saved / name, "--evidence", saved / f"{name}.evidence").stdout
        hashes = re.findall("[0-9a-f]{64}", said)
        assert hashes and hashes == re.findall("[0-9a-f]{64}", (saved / f"{name}.proof").read_text())


def write_fixture(saved, scratch):
    world = Feed(b="e1 h1 h2", c="e1 h2")
    world.keys["c"] = 'via = ["b"]'
    world.run(lambda tick: way("b") | {"b-h2": 5} | ({"c-h2": 8, "c-e1": 9} if tick % 50 != 25 else {}))
    world.write(scratch)
    network, count = re.subn(r"one_in = \d+", 'one_in = "auto"', next(scratch.glob("*.toml")).read_text() + TERMS)
    assert count == 1
    cluster = Cluster(scratch, network, 1)
    live = ("--dir", cluster.dir)
    try:
        cluster.start()
        probes = [cluster.run(name, "--read", scratch / f"{name}.pcap") for name in world.taps]
        assert {probe.wait(120) for probe in probes} == {0}
        times = [frame[0] for frame in world.taps["a-h1"].frames]
        rows = final_rows(cluster, min(times), max(times))
        first = min(row["time"] for row in rows if row["lost"])
        saved.mkdir()
        (saved / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows if row["time"] == first))
        (saved / "report.json").write_text(json.dumps(cluster.get("report", start=first, end=first + 2)))
        edited = network.replace("max_p99_delay_ms = 5", "max_p99_delay_ms = 50")
        (saved / "network.toml").write_text(edited)
        apply(cluster, edited)
        for name in CLAIMS:
            said = sojourn("verify", saved / name, *live, "--save-evidence", saved / f"{name}.evidence").stdout
            (saved / f"{name}.proof").write_text(said)
        sojourn("backup", "--to", saved / "backup", *live)
    finally:
        cluster.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        write_fixture(Path(sys.argv[1]), Path(folder))
