"""Open bugs in how episodes become incidents."""

from test_disabled_units import passes


def test_b65_a_final_incident_stays_as_it_was_on_thin_paths_that_always_lose_two_percent():
    assert passes("reports_test", "B65")
