"""Open bugs of probes that hear nothing from the cluster for a while. journal/index.md explains the names."""

from test_disabled_units import passes


def test_ledger4_4_time_that_is_spooled_after_all_streams_have_ended_is_named():
    assert passes("cluster_test", "TimeThatIsSpooled")
