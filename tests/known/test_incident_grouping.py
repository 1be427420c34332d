"""Open bugs in how episodes become incidents."""

from test_disabled_units import passes


def test_b64_every_incident_of_a_day_on_thin_paths_is_found():
    assert passes("reports_test", "B64")
