"""Open bugs in what a carrier's maintenance takes out of a report. Each has a file in journal/."""

from test_carriers_report import lost_outside_reds_window


def test_fresh8_4_a_window_takes_no_outage_of_the_second_minute_on_another_carrier(start_cluster):
    def story(at):
        return at < 290, 4 * (285 <= at < 290 or 360 <= at < 390)

    assert lost_outside_reds_window(start_cluster, {"moved": story}) == {"moved": 120}


def test_fresh12_2_a_quarter_of_the_packets_that_get_round_an_outage_do_not_change_whose_it_is(start_cluster):
    def story(at):
        return (True, 0) if 290 <= at < 700 and at % 1 == 0 else (False, 4 * (290 <= at < 700))

    assert lost_outside_reds_window(start_cluster, {"blue": story}) == {"blue": 3 * 410}
