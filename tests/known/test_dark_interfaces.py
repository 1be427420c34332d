"""What is left of thatcher-4 (journal/bugs)."""

from taps import S, T0
from test_captured_interfaces import analyze_interfaces, fibres
from test_odd_captures import totals


def test_thatcher_4_what_a_captured_fibre_misses_from_the_start_is_not_lost(tmp_path):
    world, arriving, leaving = fibres()
    arriving = [one for one in arriving if one[0] > T0 + 5 * S]
    assert totals(analyze_interfaces(world, tmp_path, [arriving, leaving]))["lost"] == 0


def test_thatcher_4_what_one_dark_member_of_a_captured_bundle_misses_is_not_lost(tmp_path):
    world, arriving, leaving = fibres()
    members = [arriving[::2] + leaving, [one for one in arriving[1::2] if not T0 + 5 * S < one[0] < T0 + 10 * S]]
    assert totals(analyze_interfaces(world, tmp_path, members))["lost"] == 0
