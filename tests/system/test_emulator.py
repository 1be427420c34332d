"""The demo, the benchmark and the emulator's other commands, as users run them."""

import csv
import json
import os
import re
import signal
import subprocess
import time
from collections import Counter
from contextlib import ExitStack

from harness import SOJOURN, sojourn, wait_for

SMALL = ["--sites", 2, "--fraction", 0.02]


def start(stack, command, **options):
    process = subprocess.Popen(list(map(str, command)), **options)
    stack.callback(process.wait, 60)
    stack.callback(process.kill)
    return process


def assert_right(output):
    assert "wrong answers: none" in output, output
    assert int(re.search(r"(\d+) flow rows", output)[1]) > 1000
    assert float(re.search(r"([\d.]+)% of distinct", output)[1]) >= 99.9, output


def test_analyze_finds_the_written_truth_in_the_written_captures(tmp_path):
    sojourn("emulate", "captures", "--scenario", "encapsulation", "--every-frame", "--dir", tmp_path)
    captures = [word for file in tmp_path.glob("*.pcap") for word in ("--capture", f"{file.stem}={file}")]
    printed = sojourn("analyze", "--config", tmp_path / "network.toml", *captures, "--rows", "path", "--format", "csv")

    def totals(lines):
        found = Counter()
        for row in csv.DictReader(lines):
            for count in ("sent", "delivered", "lost"):
                found[row["src_site"], row["dst_site"], row["segment"], count] += int(row[count])
        return found

    truth = totals((tmp_path / "truth.csv").read_text().splitlines())
    assert truth["north", "ops", "wan", "lost"] > 0
    assert totals(printed.stdout.splitlines()) == truth


def test_demo_outlives_a_killed_collector_and_checks_its_rows_on_sigint(tmp_path):
    printed = tmp_path / "printed.txt"
    with ExitStack() as stack, printed.open("w") as stdout:
        demo = start(stack, [SOJOURN, "demo", "--sites", 2, "--dir", tmp_path], stdout=stdout)
        wait_for((tmp_path / "cluster.json").exists, 120)
        described = json.loads((tmp_path / "cluster.json").read_text())
        assert all(probe["pid"] for probe in described["probes"])
        first = described["collectors"][0]

        wait_for(lambda: re.search(r"north-h1 +ops +\d+", printed.read_text()))
        time.sleep(1)
        os.kill(first["pid"], signal.SIGKILL)
        time.sleep(3)
        start(stack, first["command"])
        time.sleep(3)
        demo.send_signal(signal.SIGINT)
        demo.wait(120)

    output = printed.read_text()
    assert demo.returncode == 0, output
    assert f"console: {first['api']}" in output
    assert_right(output)


def test_bench_reports_its_figures_through_a_cut():
    output = sojourn("bench", *SMALL, "--duration", 10, "--cut-sites", 1, "--cut-at", 2, "--cut-for", 4).stdout
    assert_right(output)
    assert "0.1% of reference" in output
    assert float(re.search(r"^time to final: .* max ([\d.]+) s", output, re.M)[1]) > 3
    assert 4 < float(re.search(r"wire bytes per record: ([\d.]+)", output)[1]) < 100


def test_bench_checks_its_rows_with_a_collector_dead():
    output = sojourn("bench", *SMALL, "--duration", 8, "--kill-collector-at", 3).stdout
    assert_right(output)
    assert re.search(r"after collector 1 was killed: p50", output)


def test_players_carry_a_backbone_through_a_cut_and_their_reports_are_recorded_once(tmp_path):
    load = ["--scenario=backbone", "--sites=12", "--fraction=0.004", "--collectors=3", "--duration=6", "--seed=3"]
    load += ["--recorded", tmp_path / "recorded", "--real=north-h1", "--readers=2"]
    output = sojourn("bench", *load, "--cut-sites=1", "--cut-at=1", "--cut-for=3").stdout
    assert_right(output)
    players, recorded = map(int, re.search(r"^(\d+) probes have recorded .* recording (\d+) ", output, re.M).groups())
    assert recorded == players > 20 and f"{players} players had" in output

    again = sojourn("emulate", "record", *load[:3], *load[4:9], "--secrets", tmp_path / "recorded").stdout
    assert f"{players} probes have" in again and "recording 0 of them" in again


def test_a_leaky_taps_player_passes_on_notices_so_a_thin_lane_has_no_false_loss(tmp_path):
    load = ["--scenario=leaky-mirror", "--fraction=1", "--seed=4", "--dir", tmp_path / "cluster"]
    # It exits with 1, as it does with real probes, since north to ops has more losses unknown than its goal allows.
    output = sojourn("bench", *load, "--recorded", tmp_path / "recorded", check=False).stdout
    assert "wrong answers: none" in output, output
    assert int(re.search(r"passed on (\d+) notices", output)[1]) > 0


def test_players_in_a_separate_process_need_their_own_runs_reports(start_cluster, tmp_path):
    cluster = start_cluster(sojourn("emulate", "network", *SMALL).stdout)
    load = [*SMALL, "--duration", 4]
    recorded = ["--recorded", tmp_path / "recorded", "--secrets", cluster.dir / "secrets"]
    assert "recording 4 of them" in sojourn("emulate", "record", *load, *recorded).stdout
    run = [*load, "--start", int(time.time()) + 6]
    feed = ["emulate", "feed", *run, *recorded, "--dir", tmp_path / "probes"]
    feed += [f"--collector={collector['name']}={collector['address']}" for collector in cluster.collectors]
    assert "has no recorded reports" in sojourn(*feed, "--seed=2", check=False).stderr

    feeder = cluster.spawn([SOJOURN, *feed])
    apis = [f"--api={collector['api']}" for collector in cluster.collectors]
    assert_right(sojourn("emulate", "check", *run, *apis, "--readers", 2).stdout)
    assert feeder.wait(60) == 0


def test_separate_processes_feed_and_check_one_run(start_cluster, tmp_path):
    cluster = start_cluster(sojourn("emulate", "network", *SMALL).stdout)
    run = [*SMALL, "--duration", 4, "--seed", 5, "--start", int(time.time()) + 6]
    feed = [SOJOURN, "emulate", "feed", *run, "--parts", 2, "--secrets", cluster.dir / "secrets"]
    feed += [f"--collector={collector['name']}={collector['address']}" for collector in cluster.collectors]
    feeds = [cluster.spawn([*feed, "--part", part, "--dir", tmp_path / f"part{part}"]) for part in (0, 1)]

    apis = [f"--api={collector['api']}" for collector in cluster.collectors]
    history = tmp_path / "history.jsonl"
    assert_right(sojourn("emulate", "check", *run, *apis, "--readers", 5, "--history", history).stdout)
    assert [process.wait(60) for process in feeds] == [0, 0]
    assert any(json.loads(line)["row"]["state"] == "final" for line in history.read_text().splitlines())

    other_seed = [6 if word == 5 else word for word in run]
    wrong = sojourn("emulate", "check", *other_seed, *apis, "--readers", 0, "--patience", 0, check=False)
    assert wrong.returncode == 1 and "wrong answers" in wrong.stderr

    # A dead probe excuses only its own rows.
    again = ["emulate", "check", *other_seed, *apis, "--readers", 0, "--patience", 0]
    assert "wrong answers" in sojourn(*again, "--dead=north-h1", check=False).stderr
    assert "nobody, which is no probe" in sojourn(*again, "--dead=nobody", check=False).stderr
