"""Open bugs that take the loss of etcd and of every disk."""

from test_disabled_units import passes


def test_seed_88100113_a_backlog_that_is_held_up_hides_no_lost_report_behind_it():
    assert passes("cluster_test", "ABacklogThatIsHeldUp")
