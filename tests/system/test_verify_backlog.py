"""`verify` and `export` beside a backlog."""

import json

from harness import sojourn, wait_for
from players import final_rows, replay
from taps import MS, S, T0, World


def traffic(seconds, gap):
    world = World({"a": "h1", "b": "h1"})
    for second in seconds:
        for time in range(T0 + second * S, T0 + (second + 1) * S, gap):
            world.send(time, "a", "b")
    world.chatter(T0 + (seconds.start - 1) * S, T0 + (seconds.stop + 4) * S, 200 * MS)
    return world


def test_a_sum_over_a_backlog_is_not_proved(start_cluster, tmp_path):
    first, backlog = traffic(range(20), 100 * MS), traffic(range(32, 20_000), S)
    cluster = start_cluster(first.network(), 1)
    replay(cluster, first)
    final_rows(cluster, T0, T0 + 20 * S)
    path = {"start": T0 // S, "step": "all", "src_site": "a", "segment": "wan"}
    (true,) = cluster.rows(**path, end=T0 // S + 20)
    backlog.write(tmp_path)
    assert cluster.run("a-h1", "--read", tmp_path / "a-h1.pcap").wait(60) == 0

    rows = tmp_path / "rows.jsonl"
    rows.write_text(json.dumps(true | {"seconds": 20_000}))
    said = sojourn("verify", "--dir", cluster.dir, rows, check=False)
    assert said.returncode == 1, said.stdout
    rows.write_text(json.dumps(true))
    sojourn("verify", "--dir", cluster.dir, rows)


def test_a_backlog_elsewhere_keeps_no_sum_from_being_proved(start_cluster, tmp_path):
    world = World({site: "h1" for site in "abcd"})
    for second in range(20_000):
        for source, destination in ["cd"] if second >= 20 else ["ab", "ba"]:
            world.send(T0 + second * S, source, destination)
    world.chatter(T0 - S, T0 + 20_004 * S, 500 * MS)
    cluster = start_cluster(world.network(), 1)
    world.write(tmp_path)
    for probe in [cluster.run(f"{site}-h1", "--read", tmp_path / f"{site}-h1.pcap") for site in "abc"]:
        assert probe.wait(60) == 0
    period = {"start": T0 // S, "end": T0 // S + 20_000, "step": "all", "segment": "wan"}
    wait_for(lambda: len(cluster.rows(**period, state="final")) == 2)
    assert "provisional rows of" in str(cluster.get("paths", **period, state="provisional")["unavailable"])
    sums = "\n".join(map(json.dumps, cluster.rows(**period, state="final")))
    sojourn("verify", "--dir", cluster.dir, "-", input=sums)


def test_an_export_fails_if_some_of_its_period_waits_for_a_probe(start_cluster, tmp_path):
    first, backlog = traffic(range(20), 100 * MS), traffic(range(32, 50), 100 * MS)
    cluster = start_cluster(first.network(), 1)
    replay(cluster, first)
    final_rows(cluster, T0, T0 + 20 * S)
    backlog.write(tmp_path)
    command = (
        "export",
        "--dir",
        cluster.dir,
        "--to",
        tmp_path / "rows.ipfix",
        "--start",
        T0 // S,
        "--end",
        T0 // S + 50,
    )
    assert cluster.run("a-h1", "--read", tmp_path / "a-h1.pcap").wait(60) == 0
    said = sojourn(*command, check=False)
    assert said.returncode == 1 and ("not final yet" in said.stderr or "incomplete" in said.stderr)
    early = (tmp_path / "rows.ipfix").stat().st_size

    assert cluster.run("b-h1", "--read", tmp_path / "b-h1.pcap").wait(60) == 0
    final_rows(cluster, T0, T0 + 50 * S)
    assert sojourn(*command).stderr == ""
    assert (tmp_path / "rows.ipfix").stat().st_size > early
