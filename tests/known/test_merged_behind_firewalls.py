"""What is left of B27 (journal/stream-tallies.md)."""

from players import analyze
from taps import MS
from test_merged_streams import stream
from test_odd_captures import totals


def test_b27_merged_segments_are_not_lost_behind_a_firewall_that_shifts_sequence_numbers(tmp_path):
    assert totals(analyze(stream(60_000, MS, lambda n: n % 400 == 1, shift=123_456), tmp_path))["lost"] == 0
