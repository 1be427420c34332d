"""An open bug in what a carrier's maintenance takes out of a report: journal/fresh8-4.md."""

from test_carriers_report import lost_outside_reds_window


def test_fresh8_4_a_window_takes_no_outage_of_the_second_minute_on_another_carrier(start_cluster):
    def story(at):
        return at < 290, 4 * (285 <= at < 290 or 360 <= at < 390)

    assert lost_outside_reds_window(start_cluster, {"moved": story}) == {"moved": 120}
