"""What is left of mended bugs in reports, exports, streams and the console. journal/bugs has an entry for each."""

from test_disabled_units import passes


def test_roles_2_an_outage_counts_only_what_a_thin_path_sent_in_its_time():
    assert passes("reports_test", "Roles2")


def test_b65_a_blind_spell_after_a_paths_last_burst_is_listed_before_its_next():
    assert passes("reports_test", "B65")
