"""What exports and reports say of multicast outlasts a restart of the export, and the end of the group."""

import json
import shutil
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

from harness import SOJOURN, sojourn, wait_for
from known_traffic import START
from players import final_rows, replay, stream_all
from taps import MS, S, World
from test_api import decode_ipfix
from test_report import apply


def group_and_unicast(sites, begin, end, has_a_group=True):
    world = World({site: "h1" for site in sites}, wait_ms=500)
    world.serial = 1000 * begin
    for tick in range(10 * begin, 10 * end):
        now = START * S + tick * 100 * MS + MS
        world.send(now, "a", "b")
        packet = replace(world.packet("a", "b", src_port=7000), dst="239.1.1.1")
        for tap in world.taps.values() if has_a_group else ():
            tap.hear(now + 10 * MS * (tap.site != "a"), tap.wire(packet))
    world.chatter((START + begin - 3) * S, (START + end + 3) * S)
    return world


def test_an_export_that_is_started_again_counts_a_late_receivers_group_once(start_cluster, tmp_path):
    world = group_and_unicast("abc", 0, 5)
    world.extra_settings = '[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = ["b", "c"]\n'
    world.write(tmp_path)
    cluster, counted = start_cluster(world.network(), 1), 0
    ask = {"start": START, "dst": "239.1.1.1", "segment": "end_to_end"}
    for sites in "ab", "c":
        for probe in [cluster.run(f"{site}-h1", "--read", tmp_path / f"{site}-h1.pcap") for site in sites]:
            probe.wait(60)
        wait_for(lambda: len(cluster.rows("flows", **ask, dst_site=sites[-1], state="final")) == 5)
        options = ["--follow", "--cursor-file", tmp_path / "place", "--to", tmp_path / sites]
        place = (tmp_path / "place").read_text() if sites == "c" else ""
        export = cluster.spawn(
            [SOJOURN, "export", "--dir", cluster.dir, "--start", START, "--dst", ask["dst"], *options]
        )
        wait_for(lambda: (tmp_path / "place").exists() and (tmp_path / "place").read_text() != place)
        export.terminate()
        export.wait(60)
        counted += sum(int(record.get("cflow.packets", 0)) for record in decode_ipfix(tmp_path / sites))
    assert counted == 50


def cluster_with_an_undeclared_group(start_cluster, collectors=1):
    world = group_and_unicast("ab", 0, 10)
    cluster = start_cluster(world.network(), collectors)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 10) * S)
    return cluster, wait_for(lambda: (one := cluster.get("report", start=START, end=START + 10))["unmeasured"] and one)


def test_verify_refuses_a_report_whose_note_of_unmeasured_traffic_was_taken_out(start_cluster):
    cluster, report = cluster_with_an_undeclared_group(start_cluster)
    edited = json.dumps(report | {"unmeasured": []})
    refusal = sojourn("verify", "-", "--dir", cluster.dir, input=edited, check=False)
    assert refusal.returncode == 1 and "note of unmeasured traffic differs" in refusal.stderr
    sojourn("verify", "-", "--dir", cluster.dir, input=json.dumps(report))


def test_a_report_names_an_undeclared_group_that_has_since_stopped(start_cluster):
    cluster, report = cluster_with_an_undeclared_group(start_cluster)
    replay(cluster, group_and_unicast("ab", 20, 30, has_a_group=False))
    final_rows(cluster, (START + 20) * S, (START + 30) * S)
    assert cluster.get("report", start=START, end=START + 10)["unmeasured"] == report["unmeasured"]


def test_a_report_names_an_undeclared_group_after_a_restart_and_on_a_new_disk(start_cluster):
    cluster, _ = cluster_with_an_undeclared_group(start_cluster, 3)
    folders = [Path(collector["data_dir"]) for collector in cluster.collectors]
    wait_for(lambda: all((folder / "multicast").exists() for folder in folders))
    cluster.stop()
    shutil.rmtree(folders[1])
    folders[1].mkdir()
    cluster.start()
    for collector in 0, 1:
        wait_for(lambda: cluster.get("report", collector, start=START, end=START + 10)["unmeasured"] == ["multicast"])
        assert cluster.get("report", collector, start=START + 100, end=START + 120)["unmeasured"] == []


def test_an_export_of_sums_counts_a_group_whose_receivers_had_different_parts(start_cluster, tmp_path):
    """The group runs live, and its receiver changes from b to c."""
    world = World({site: "h1" for site in "abc"}, wait_ms=500)
    network = world.network() + '[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = '
    cluster = start_cluster(network + '["b"]\n', 1)
    start = int(time.time()) + 4
    for tick in range(200):
        packet = replace(world.packet("a", "b", src_port=7000), dst="239.1.1.1")
        for tap in world.taps.values():
            tap.hear(start * S + (tick * 100 + 1 + 10 * (tap.site != "a")) * MS, tap.wire(packet))
    world.chatter((start - 4) * S, (start + 23) * S)
    streams = stream_all(cluster, world)
    ask = {"start": start, "end": start + 20, "segment": "end_to_end"}
    wait_for(lambda: any(row["sent"] for row in cluster.rows("flows", **ask)))
    apply(cluster, network + '["c"]\n')
    for stream in streams.values():
        stream.finish()
    final_rows(cluster, start * S, (start + 20) * S)
    sent = Counter()
    for row in cluster.rows("flows", **ask):
        sent[row["time"]] = max(sent[row["time"]], row["sent"])
    assert max(row["sent"] for row in cluster.rows("flows", **ask, step="all")) < sent.total()
    period = ["--start", start, "--end", start + 20, "--step", "all"]
    sojourn("export", "--dir", cluster.dir, *period, "--to", tmp_path / "sums.ipfix")
    assert sum(int(record.get("cflow.packets", 0)) for record in decode_ipfix(tmp_path / "sums.ipfix")) == sent.total()
