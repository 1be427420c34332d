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


def in_a_spell(at, seconds):
    """Of so many seconds, inside each minute."""
    return at > 300 and 5 <= at % 60 < 5 + seconds


def test_fresh12_2_nor_do_bursts_that_get_round_it(start_cluster):
    def story(at):
        return (True, 0) if at < 700 and in_a_spell(at, 7) else (False, 4 * (290 <= at < 700))

    assert lost_outside_reds_window(start_cluster, {"blue": story}) == {"blue": 4 * (410 - 7 * 7)}


def test_fresh15_2_a_window_takes_no_flapping_of_a_new_way_that_is_up_for_five_seconds_a_minute(start_cluster):
    def story(at):
        return at < 300, 4 * (290 <= at < 760 and not in_a_spell(at, 5))

    assert lost_outside_reds_window(start_cluster, {"flaps": story})["flaps"] >= 5 * 220


def test_fresh8_4_a_window_takes_its_carriers_outage_just_before_a_failover_in_spite_of_strays(start_cluster):
    def story(at):
        return (False, 0) if at >= 480 or at < 400 and at % 60 == 5 else (True, 4 * (at >= 410))

    assert lost_outside_reds_window(start_cluster, {"red": story}) == {"red": 0}
