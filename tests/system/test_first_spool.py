"""What a probe spools before it has heard its cluster's level, when that cluster was founded by an older release."""

import os
import signal
import subprocess
import time
from pathlib import Path

import harness
import pytest
from harness import wait_for
from players import analyze, final_rows
from taps import S, T0
from test_leaky_taps import SECONDS, converse, feed, three_sites, totals


@pytest.fixture(params=["RELEASE_0_7", "RELEASE_0_8"])
def old(request):
    return os.environ.get(request.param) or pytest.skip(f"set {request.param} to that release's program")


def spool_out_of_reach(cluster, names, folder):
    cluster.signal("c1", signal.SIGSTOP)
    probes = [cluster.run(name, "--read", folder / f"{name}.pcap") for name in names]
    for name in names:
        spool = Path(cluster.process(name)["data_dir"]) / "spool"
        wait_for(lambda spool=spool: sum(file.stat().st_size for file in spool.glob("*")) > 4096)
    time.sleep(1)
    for probe in probes:
        probe.terminate()
        probe.wait(30)
    cluster.signal("c1", signal.SIGCONT)


@pytest.mark.parametrize("one_in", [1, 16])
@pytest.mark.parametrize("spoolers", [["a-h1"], ["b-h1"], ["a-h1", "b-h1"]], ids="+".join)
@pytest.mark.parametrize("upgraded", [False, True], ids=["old-collector", "new-collector"])
def test_an_older_release_gets_the_folder_only_after_it_is_delivered(
    start_cluster, tmp_path, monkeypatch, old, upgraded, spoolers, one_in
):
    world = three_sites(one_in=one_in)
    converse(world, "a")
    feed(world, lose=lambda n: n % 10 == 5)
    world.write(tmp_path)

    def run(name, program):
        command = [program, *cluster.process(name)["command"][1:], "--read", tmp_path / f"{name}.pcap"]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)

    with monkeypatch.context() as patch:
        patch.setattr(harness, "SOJOURN", old)
        cluster = start_cluster(world.network(), 1)
    if upgraded:
        cluster.stop()
        cluster.start()
    for name in spoolers:
        cluster.process(name)["command"][0] = harness.SOJOURN
    spool_out_of_reach(cluster, spoolers, tmp_path)

    for name in spoolers:
        refused = run(name, old)
        assert refused.returncode != 0 and "but this release has only up to level" in refused.stderr
        assert run(name, harness.SOJOURN).returncode == 0
    for name in world.taps:
        assert run(name, old).returncode == 0
    found = totals(final_rows(cluster, T0, T0 + SECONDS * S))
    assert found["unknown"] == 0, found
    if one_in == 1:
        assert (found["sent"], found["lost"]) == (700 * SECONDS, 20 * SECONDS)
    else:
        expected = totals(analyze(world, tmp_path, "--secrets", cluster.dir / "secrets"))
        assert (found["sent"], found["lost"]) == (expected["sent"], expected["lost"]) and found["lost"] > 0
