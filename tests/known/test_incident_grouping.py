"""Open bugs in how episodes become incidents."""

from test_disabled_units import passes


def test_b143_a_carriers_outage_that_also_hits_a_shared_path_is_one_incident():
    assert passes("reports_test", "B143")


def test_b64_every_incident_of_a_day_on_thin_paths_is_found():
    assert passes("reports_test", "B64")
