"""Open bugs that take the loss of etcd and of every disk."""

from test_disabled_units import passes


def test_seed_88100113_a_backlog_that_is_held_up_hides_no_lost_report_behind_it():
    assert passes("cluster_test", "ABacklogThatIsHeldUp")


def test_steward_2_no_lost_version_passes_for_the_given_file_though_no_probe_is_heard():
    assert passes("cluster_test", "NoOtherLostVersion")


def test_fresh11_4_todays_file_that_is_applied_before_recover_keeps_a_newer_sites_spool():
    assert passes("cluster_test", "TodaysFileThatIsAppliedBeforeRecover")


def test_fresh14_1_new_folders_that_are_heard_after_recover_get_the_former_clusters_hole():
    assert passes("cluster_test", "NewFoldersThatAreHeardAfterRecover")


def test_fresh14_4_a_retired_probe_beside_new_folders_hides_no_former_clusters_hole():
    assert passes("cluster_test", "ARetiredProbeBesideNewFolders")


def test_fresh14_4_the_time_from_a_former_clusters_end_until_new_folders_is_no_silence():
    assert passes("cluster_test", "TheTimeFromAFormerClustersEnd")
