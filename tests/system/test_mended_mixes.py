"""Mixes that once gave a wrong row, through `analyze`, against the emulator's truth."""

import re
from pathlib import Path

import pytest
from harness import sojourn

FOLDER = Path(__file__).with_name("mended_mixes")
MIXES = sorted(FOLDER.glob("*.toml"))
# These must also say enough: at most so many of their paths may fall short of their goals.
# tests/known/test_mixes.py demands none of those that still have some.
MOST_SHORT_PATHS = {
    "a-like-packet-off-the-lane-is-no-twin-120000726": 0,
    "auto-thins-a-flow-before-the-window-behind-a-nat-760073": 4,
    "a-doubling-tap-drops-a-packets-first-frame-1091000065": 2,
    "detour-double-count-214000720": 2,
    "detour-false-loss-221000986": 0,
    "detour-false-loss-221002766": 0,
    "each-of-a-sites-clocks-is-seconds-off": 0,
    "fresh-false-loss-663001690": 5,
    "group-beside-a-silent-hub-850682": 2,
    "guessed/a-stated-error-covers-the-leeway-956502205": 2,
    "hub-moved-host-beside-overlapping-taps-430000108": 1,
    "hub-twins-false-loss-470001061": 3,
    "hub-twins-or-copies-231000187": 2,
    "hub-twins-or-copies-241000017": 2,
    "hub-twins-or-copies-241000037": 6,
    "hub-twins-or-copies-242001871": 2,
    "hub-twins-two-carriers-and-leaky-taps-760": 1,
    "k16-a-fast-beat-hides-a-thin-taps-habit": 3,
    "k16-a-leak-among-runs-breaks-a-bound-52007811": 0,
    "k16-a-leak-among-twins-degrades-good-clocks-52002009": 0,
    "k16-a-lost-beat-takes-the-next-ones-slow-copy": 0,
    "k16-untrue-reason-8800191": 0,
    "k17-a-leak-among-lone-flows-beside-an-outage-71000632": 0,
    "k17-false-loss-at-a-leak-beside-two-carriers-52005315": 0,
    "tunnel-false-loss-214001532": 0,
    "two-tunnels-on-the-way-back-accuse-a-tap-956301090": 2,
}


def short_paths(table):
    return int(re.search(r"\((\d+) of \d+ paths\)", table)[1])


@pytest.mark.parametrize("mix", MIXES, ids=lambda mix: mix.stem)
def test_no_row_is_wrong(mix):
    table = sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0, "--strict-seconds", check=False).stdout
    assert "1 runs: 0 with a wrong row" in table and " 0 refused" in table, table
    if mix.stem in MOST_SHORT_PATHS:
        assert short_paths(table) <= MOST_SHORT_PATHS[mix.stem], table


@pytest.mark.parametrize("mix", sorted(FOLDER.glob("decided/*.toml")), ids=lambda mix: mix.stem)
def test_no_path_falls_short_either(mix):
    sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0, "--strict-seconds")


@pytest.mark.parametrize("mix", sorted(FOLDER.glob("guessed/*.toml")), ids=lambda mix: mix.stem)
def test_seconds_that_are_guessed_wrongly_lie_within_their_stated_error(mix):
    table = sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0, check=False).stdout
    assert "1 runs: 0 with a wrong row" in table and " 0 refused" in table, table
    assert short_paths(table) <= MOST_SHORT_PATHS.get(f"guessed/{mix.stem}", 0), table
    assert "WRONG" in sojourn("scenarios", mix, "--seeds", 1, "--one-in", 0, "--strict-seconds", check=False).stdout


@pytest.mark.parametrize("seed", [2, 7], ids=["counts-agree-by-chance", "a-queue-ebbs"])
def test_blurred_counts_hide_no_loss(seed):
    sojourn("scenarios", FOLDER.with_name("reference_lanes.toml"), "--seed", seed, "--seeds", 1, "--one-in", 16)
