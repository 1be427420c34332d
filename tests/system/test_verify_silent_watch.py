"""A report whose only line names no site is proved like any other."""

from harness import sojourn
from known_traffic import START
from test_lasting_incidents import ONE_PATH, play
from test_report import network_of


def test_a_report_on_a_period_with_no_traffic_verifies(start_cluster):
    settings = 'watch = [{name = "w", dst_port = 7001}]\nsla = [{watch = "w", max_loss_percent = 1}]\n'
    cluster = start_cluster(network_of(ONE_PATH, settings), 1)
    play(cluster, 0, 5)
    report = sojourn("report", "--dir", cluster.dir, "--start", START - 2, "--end", START - 1).stdout
    assert len(report.splitlines()) == 2 and ",any,any," in report
    assert "All 1 lines match" in sojourn("verify", "-", "--dir", cluster.dir, input=report).stdout
