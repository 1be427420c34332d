"""The loss of every collector's disk, or of the whole cluster, with and without a backup."""

import contextlib
import json
import os
import shutil
import signal
import stat

import pytest
from harness import sojourn, wait_for
from known_traffic import NETWORK, NORTH, SECONDS, START, play
from test_probe import free_address, metric, start_stream

LATER = START + 7200


def export(cluster, start=START, collector=0):
    window = {"start": start, "end": start + SECONDS, "state": "final", "collector": collector}
    return cluster.rows("paths", **window) + cluster.rows("flows", **window)


def verify(rows, file, *source):
    file.write_text("".join(json.dumps(row, ensure_ascii=False, separators=(",", ":")) + "\n" for row in rows))
    return sojourn("verify", file, *source, check=False)


def expect_to_measure(cluster):
    play(cluster, LATER)
    rows = cluster.rows(start=LATER, end=LATER + SECONDS, segment="wan", src_site=NORTH)
    assert [(row["delivered"], row["lost"], row["unknown"]) for row in rows] == [(95, 5, 0)] * SECONDS


def test_the_whole_cluster_comes_back_from_its_backup(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK)
    backup = tmp_path / "backup"
    play(cluster, START - 7200)
    sojourn("backup", "--to", backup, "--dir", cluster.dir)
    play(cluster)
    sojourn("backup", "--to", backup, "--dir", cluster.dir, "--reread")
    assert stat.S_IMODE(backup.stat().st_mode) == 0o700
    prepared = tmp_path / "prepared"
    prepared.mkdir()
    prepared.chmod(0o755)
    sojourn("backup", "--to", prepared, "--dir", cluster.dir)
    assert stat.S_IMODE(prepared.stat().st_mode) == 0o700
    saved = export(cluster, START - 7200) + export(cluster)
    assert len(saved) > 6 * SECONDS
    cluster.stop()
    shutil.rmtree(cluster.dir)

    rows = tmp_path / "rows.jsonl"
    assert f"All {len(saved)} rows match" in verify(saved, rows, "--backup", backup).stdout
    assert "1 of 1 rows do not match" in verify([{**saved[0], "lost": 77}], rows, "--backup", backup).stderr

    sojourn("restore", "--from", backup, "--dir", cluster.dir)
    cluster.start()
    for collector in range(3):
        assert export(cluster, START - 7200, collector) + export(cluster, START, collector) == saved
    expect_to_measure(cluster)
    across_the_hole = verify(saved + export(cluster, LATER), rows, "--dir", cluster.dir)
    assert across_the_hole.returncode == 0, across_the_hole.stderr
    assert "in use" in sojourn("restore", "--from", backup, "--dir", cluster.dir, check=False).stderr
    sojourn("backup", "--to", backup, "--dir", cluster.dir)
    assert verify(saved + export(cluster, LATER), rows, "--backup", backup).returncode == 0


@pytest.mark.parametrize("copies", [False, True])
def test_recover_resumes_after_every_disk_has_gone_back(start_cluster, tmp_path, copies):
    cluster = start_cluster(NETWORK)
    play(cluster, START - 7200)
    kept = export(cluster, START - 7200) if copies else []
    for collector in cluster.collectors if copies else []:
        cluster.signal(collector["name"], signal.SIGSTOP)
        shutil.copytree(collector["data_dir"], tmp_path / collector["name"])
        cluster.signal(collector["name"], signal.SIGCONT)
    play(cluster)
    cluster.stop_and_keep_ports()
    for collector in cluster.collectors:
        shutil.rmtree(collector["data_dir"])
        if copies:
            shutil.copytree(tmp_path / collector["name"], collector["data_dir"])
    for process in cluster.etcd + cluster.collectors:
        cluster.run(process["name"])

    def problems():
        try:
            return " ".join(cluster.get("status")["problems"])
        except OSError:
            return ""

    wait_for(lambda: "run `sojourn recover`" in problems())
    named = ["--secrets", cluster.dir / "secrets", "--collector", "c1=" + cluster.process("c1")["address"]]
    said = sojourn("recover", *named).stdout
    assert "are gone" in said and NORTH in said
    wait_for(lambda: all(collector["ready"] for collector in cluster.get("status")["collectors"]))
    hole = cluster.get("paths", start=START, end=START + SECONDS)
    assert not hole["rows"] and "has lost the results" in hole["unavailable"][0]
    assert export(cluster, START - 7200) == kept
    expect_to_measure(cluster)


def test_up_resumes_on_emptied_collectors(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    play(cluster)
    cluster.stop()
    shutil.rmtree(cluster.process("c1")["data_dir"])
    cluster.start()
    assert "has lost the results" in cluster.get("paths", start=START, end=START + SECONDS)["unavailable"][0]
    expect_to_measure(cluster)


def test_a_sum_over_a_hole_verifies_and_names_it(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    play(cluster)
    cluster.stop()
    shutil.rmtree(cluster.process("c1")["data_dir"])
    cluster.start()
    play(cluster, START + SECONDS + 10)
    sums = cluster.rows(start=START, end=START + 2 * SECONDS + 10, step="all", state="final", src_site=NORTH)
    rows = tmp_path / "rows.jsonl"
    said = verify(sums, rows, "--dir", cluster.dir)
    assert said.returncode == 0 and "has lost the results" in said.stdout, said
    assert verify([{**sums[0], "lost": 77}], rows, "--dir", cluster.dir).returncode == 1


def test_a_sum_that_runs_past_what_is_final_is_not_proved(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    backup, rows = tmp_path / "backup", tmp_path / "rows.jsonl"
    play(cluster)
    sojourn("backup", "--to", backup, "--dir", cluster.dir)
    (true,) = cluster.rows(start=START, end=START + SECONDS, step="all", src_site=NORTH, segment="wan")
    for source in (("--backup", backup), ("--dir", cluster.dir)):
        assert verify([true], rows, *source).returncode == 0
        for seconds in (600, 601):
            said = verify([{**true, "seconds": seconds}], rows, *source)
            assert said.returncode == 1 and "not final here" in said.stdout


def test_a_backup_that_turns_up_after_a_recover_is_verified_with_the_rest(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    backup = tmp_path / "backup"
    play(cluster, START - 7200)
    saved = export(cluster, START - 7200)
    sojourn("backup", "--to", backup, "--dir", cluster.dir)
    play(cluster)
    cluster.stop()
    shutil.rmtree(cluster.process("c1")["data_dir"])
    cluster.start()
    play(cluster, LATER)
    sojourn("backup", "--to", backup, "--dir", cluster.dir)
    said = verify(saved + export(cluster, LATER), tmp_path / "rows.jsonl", "--backup", backup)
    assert said.returncode == 0, said.stderr
    assert said.stdout.count(" block ") == 2, "no later hash vouches for the blocks that turned up"


def test_an_old_disk_joins_a_cluster_that_was_restored_at_other_addresses(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK)
    backup, old = tmp_path / "backup", tmp_path / "old"
    sojourn("backup", "--to", backup, "--dir", cluster.dir)
    for number in range(4):
        cluster.config.write_text(f"{NETWORK}# {number}\n")
        sojourn("apply", "--config", cluster.config, "--dir", cluster.dir)
    cluster.config.write_text(NETWORK)
    old_address = cluster.process("c1")["address"]
    cluster.stop_and_keep_ports()
    cluster.dir.rename(old)
    shutil.copytree(old / "secrets", cluster.dir / "secrets")
    sojourn("restore", "--from", backup, "--dir", cluster.dir)
    cluster.start()
    assert cluster.process("c1")["address"] != old_address

    cluster.signal("c1", signal.SIGKILL)
    wait_for(lambda: not os.path.exists(f"/proc/{cluster.process('c1')['pid']}"))
    shutil.rmtree(cluster.process("c1")["data_dir"])
    (old / "data" / "collector-c1").rename(cluster.process("c1")["data_dir"])
    cluster.run("c1")

    def all_are_ready():
        with contextlib.suppress(OSError):
            return all(collector["ready"] for collector in cluster.get("status")["collectors"])

    wait_for(all_are_ready)
    assert cluster.get("status")["network_version"] == cluster.get("status", 1)["network_version"]
    expect_to_measure(cluster)


def test_a_follower_is_told_when_everything_was_put_back_with_no_witness_left(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, 1)
    cluster.stop()
    shutil.copytree(cluster.dir, tmp_path / "copy")
    cluster.start()
    play(cluster)
    stream = {"wait": 0, "start": 0, "end": 2**31, "limit": 10_000}
    cursor = cluster.get("stream", **stream)["next"]
    cluster.stop()
    shutil.rmtree(cluster.dir)
    shutil.copytree(tmp_path / "copy", cluster.dir)
    cluster.start()
    for hours in range(1, 4):
        play(cluster, START + hours * 7200)
        assert any(
            "from before a loss" in note for note in cluster.get("stream", **stream, cursor=cursor)["unavailable"]
        )


def lose_all_but_the_probes(cluster):
    cluster.stop()
    for process in cluster.etcd + cluster.collectors:
        shutil.rmtree(process["data_dir"])


def test_up_takes_over_the_probes_of_a_cluster_that_was_lost_whole(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    play(cluster)
    lose_all_but_the_probes(cluster)
    cluster.start()
    expect_to_measure(cluster)
    hole = cluster.get("paths", start=START, end=START + SECONDS)
    assert not hole["rows"] and "has lost the results" in hole["unavailable"][0]
    assert not cluster.get("paths", start=LATER, end=LATER + SECONDS)["unavailable"]


def test_a_drill_has_the_rows_and_takes_no_report_from_a_real_probe(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    play(cluster)
    saved = export(cluster)
    sojourn("backup", "--to", tmp_path / "backup", "--dir", cluster.dir)
    lose_all_but_the_probes(cluster)
    sojourn("restore", "--drill", "--from", tmp_path / "backup", "--dir", cluster.dir, "--collectors", 1)
    cluster.start()
    assert export(cluster) == saved
    address = free_address()
    start_stream(cluster, "north-h1", "--metrics", address)
    wait_for(lambda: "this one is a drill" in " ".join(cluster.get("status")["problems"]))
    sojourn("recover", "--dir", cluster.dir)
    spooled = metric(address, "unacknowledged_batches")
    wait_for(lambda: metric(address, "unacknowledged_batches") > spooled + 12)
    assert metric(address, "reports_acknowledged_total") == 0


def test_a_backup_names_the_time_that_a_restore_lost_though_no_probe_was_heard(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    backup = tmp_path / "backup"
    play(cluster)
    sojourn("backup", "--to", backup, "--dir", cluster.dir)
    cluster.stop()
    shutil.rmtree(cluster.dir)
    sojourn("restore", "--from", backup, "--dir", cluster.dir, "--collectors", 1)
    cluster.start()
    expect_to_measure(cluster)
    sojourn("backup", "--to", backup, "--dir", cluster.dir)
    sums = cluster.rows(start=LATER, end=LATER + SECONDS, step="all", state="final", src_site=NORTH)
    said = verify(sums, tmp_path / "rows.jsonl", "--backup", backup)
    assert said.returncode == 0 and "has lost the results" in said.stdout, said
