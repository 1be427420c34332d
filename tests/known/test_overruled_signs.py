"""Open bugs in which the captures hold a sign that the row sets aside. Each number has a file in journal/bugs/."""

from test_disabled_units import passes


def test_capture_1_a_wrong_checksum_does_not_count_a_cut_copy_twice():
    assert passes("packet_test", "AWrongChecksum")
