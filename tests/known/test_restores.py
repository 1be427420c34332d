"""Open bugs that follow the loss of every disk."""

from test_disabled_units import passes


def test_steward_2_no_lost_version_passes_for_the_given_file_though_no_probe_is_heard():
    assert passes("cluster_test", "NoOtherLostVersion")
