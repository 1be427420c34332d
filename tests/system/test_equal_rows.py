"""bench/judging/compare.py passes equal builds, and finds where two differ."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from harness import ROOT, SOJOURN

PROGRAM = Path(SOJOURN).with_name("digest_judging")
pytestmark = pytest.mark.skipif(not PROGRAM.exists(), reason="digest_judging is not built beside sojourn")

TRAFFIC_START = 1767225600
SMALL = "seconds = 6\n[sites]\ncount = 2\n[traffic]\nloss_share = 0.01\n"


def compare(tmp_path, before, after, *options):
    command = [ROOT / "bench/judging/compare.py", before, after, tmp_path / "small.toml", "--only", "*-small", *options]
    return subprocess.run([sys.executable, *command], capture_output=True, text=True)


def digest_file(tmp_path):
    return tmp_path / "saved" / f"{tmp_path.name}-small.json"


@pytest.fixture
def saved(tmp_path):
    """The digest of a small load, which two runs have given alike."""
    (tmp_path / "small.toml").write_text(SMALL)
    done = compare(tmp_path, PROGRAM, PROGRAM, "--save", tmp_path / "saved")
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(digest_file(tmp_path).read_text())


def compare_edited(tmp_path, digest):
    """As if an earlier build had given `digest`."""
    digest_file(tmp_path).write_text(json.dumps(digest))
    return compare(tmp_path, tmp_path / "saved", PROGRAM)


def busy_segment(digest):
    wanted = {"second": TRAFFIC_START + 2, "src": "north", "segment": "wan"}
    (segment,) = [one for one in digest["segments"] if wanted.items() <= one.items()]
    assert segment["counts"][0] > 0
    return segment


def test_the_digest_counts_and_times_a_load_with_loss(saved):
    delivered, lost, _ = map(sum, zip(*(one["counts"] for one in saved["segments"] if one["segment"] == "wan")))
    assert 0 < lost < delivered < saved["records"]
    assert saved["judging_ns"] > saved["encoding_ns"] > 0


def test_rows_that_differ_only_in_their_delays_are_found(tmp_path, saved):
    (tmp_path / "small.toml").write_text(SMALL + '[[path]]\nsrc = "north"\nhop = "ingress"\nfrom_s = 3\ndelay_ms = 1\n')
    done = compare(tmp_path, tmp_path / "saved", PROGRAM)
    assert done.returncode == 1
    assert "the input differs" in done.stdout
    assert f"first in second {TRAFFIC_START + 2}, north to ops, end_to_end" in done.stdout


def test_a_segment_that_only_one_build_judges_is_found(tmp_path, saved):
    saved["segments"].remove(busy_segment(saved))
    done = compare_edited(tmp_path, saved)
    assert done.returncode == 1
    assert f"other rows: 1, first in second {TRAFFIC_START + 2}, north to ops, wan: not judged" in done.stdout


def test_a_segment_may_settle_sooner_but_not_later(tmp_path, saved):
    busy_segment(saved)["slot"] += 1
    assert compare_edited(tmp_path, saved).returncode == 0
    busy_segment(saved)["slot"] -= 2
    done = compare_edited(tmp_path, saved)
    assert done.returncode == 1
    assert f"settle later: 1, first in second {TRAFFIC_START + 2}, north to ops, wan: by 250 ms" in done.stdout


def test_a_notice_that_is_no_longer_given_is_found(tmp_path, saved):
    saved["notices"].append([TRAFFIC_START, "a leak"])
    done = compare_edited(tmp_path, saved)
    assert done.returncode == 1
    assert f"first in second {TRAFFIC_START}: a leak (gone)" in done.stdout


def test_a_load_that_both_builds_fail_on_proves_nothing(tmp_path):
    (tmp_path / "small.toml").write_text("no_such_key = 1\n")
    done = compare(tmp_path, PROGRAM, PROGRAM)
    assert done.returncode == 1
    assert "no_such_key" in done.stdout
