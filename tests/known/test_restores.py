"""Open bugs that take the loss of etcd and of every disk."""

from test_disabled_units import passes


def test_seed_88100113_a_backlog_that_is_held_up_hides_no_lost_report_behind_it():
    assert passes("cluster_test", "ABacklogThatIsHeldUp")


def test_steward_2_no_lost_version_passes_for_the_given_file_though_no_probe_is_heard():
    assert passes("cluster_test", "NoOtherLostVersion")
