"""`up` starts again from whatever state an operator's steps have left."""

import shutil
import signal
from pathlib import Path

from harness import ROOT, sojourn, wait_for
from known_traffic import NETWORK, play
from test_probe import free_address, metric, start_stream


def test_up_finishes_a_rebuilding_of_etcd_that_was_interrupted(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    play(cluster)
    rows = cluster.rows(state="final")
    cluster.stop_and_keep_ports()
    shutil.rmtree(cluster.process("e1")["data_dir"])
    cluster.run("e1")
    wait_for(lambda: any(cluster.dir.glob("**/member/wal/*.wal")))
    cluster.signal("e1", signal.SIGKILL)
    cluster.stop()
    cluster.start()
    assert rows and cluster.rows(state="final") == rows


def test_up_passes_over_a_collector_that_was_removed(start_cluster):
    cluster = start_cluster(NETWORK)
    sojourn("remove-collector", "c1", "--dir", cluster.dir)
    cluster.stop()
    cluster.start()
    assert [collector["name"] for collector in cluster.get("status", 1)["collectors"]] == ["c2", "c3"]


def test_up_puts_its_file_in_force_in_a_restored_folder(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    sojourn("backup", "--to", tmp_path / "backup", "--dir", cluster.dir)
    cluster.stop()
    shutil.rmtree(cluster.dir)
    sojourn("restore", "--from", tmp_path / "backup", "--dir", cluster.dir, "--collectors", 1)
    cluster.config.write_text(NETWORK + "# changed after the backup\n")
    cluster.start()
    assert cluster.get("status")["network_version"] > 1


def test_up_resumes_after_etcd_was_stopped_before_it_had_logged_its_members(start_cluster):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop()
    with next(cluster.dir.glob("**/member/wal/*.wal")).open("r+b") as log:
        size = log.seek(0, 2)
        log.seek(0)
        for _ in range(3):
            frame = log.read(8)
            log.seek(int.from_bytes(frame[:7], "little") + frame[7] % 8, 1)
        log.truncate()
        log.truncate(size)
    cluster.start()
    assert not cluster.get("status")["problems"]


def test_up_recovers_when_a_probe_shows_only_later_that_the_folder_was_put_back(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop()
    folders = {name: Path(cluster.process(name)["data_dir"]) for name in ("c1", "e1")}
    for name, folder in folders.items():
        shutil.copytree(folder, tmp_path / name)
    cluster.start()
    play(cluster)
    address = free_address()
    start_stream(cluster, "north-h1", "--metrics", address)
    # A milestone comes once a second, and is saved with the next batch.
    wait_for(lambda: metric(address, "reports_acknowledged_total") > 20)
    cluster.stop()
    for name, folder in folders.items():
        shutil.rmtree(folder)
        shutil.copytree(tmp_path / name, folder)
    cluster.start()
    start_stream(cluster, "north-h1")
    log = cluster.dir / "logs" / "recover.log"
    wait_for(lambda: log.exists() and "etcd is restored" in log.read_text())
    wait_for(lambda: not any("rolled back" in problem for problem in cluster.get("status")["problems"]))


def test_a_backup_and_evidence_whose_charter_is_of_format_2_open_whole(start_cluster, tmp_path):
    fixtures = ROOT / "tests" / "fixtures"
    rows = fixtures / "evidence-v5a.rows"
    sojourn("verify", rows, "--evidence", fixtures / "evidence-v5a.blocks")
    shutil.copytree(fixtures / "backup-v5a", tmp_path / "backup")
    cluster = start_cluster(NETWORK, collectors=1)
    cluster.stop()
    shutil.rmtree(cluster.dir)
    sojourn("restore", "--from", tmp_path / "backup", "--dir", cluster.dir, "--collectors", 1)
    cluster.start()
    sojourn("verify", rows, "--dir", cluster.dir)
