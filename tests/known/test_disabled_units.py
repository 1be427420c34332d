"""Open bugs whose cases are disabled unit tests."""

import subprocess
from pathlib import Path

from harness import SOJOURN


def passes(program, name):
    options = ["--gtest_also_run_disabled_tests", f"--gtest_filter=*.DISABLED_{name}*"]
    return subprocess.run([Path(SOJOURN).parents[1] / "tests" / program, *options], timeout=100).returncode == 0


def test_fresh5_1_a_new_site_that_is_not_yet_heard_has_lost_nothing():
    assert passes("cluster_test", "ANewSite")


def test_k26_a_heartbeat_over_two_carriers_with_no_other_traffic_counts_once():
    assert passes("match_test", "ALoneHeartbeatOverBoth")


def test_window_ways_a_stray_takes_no_more_of_an_expired_minute_than_its_own_second():
    assert passes("store_test", "AStrayTakesNoMoreOfAnExpiredMinute")


def test_fresh6_4_the_recount_finds_a_thin_path_that_is_a_little_slow_in_one_second():
    assert passes("api_test", "ASecondShowsAQuarter")


def test_auditor_5_one_paths_long_loss_takes_in_no_small_bursts_of_other_paths():
    assert passes("api_test", "OnePathsLongLoss")


def test_auditor_11_loss_in_a_surge_on_an_idle_path_is_an_incident():
    assert passes("results_test", "ASurgeOnAnIdlePath")


def test_judge_8_a_stray_plain_packet_does_not_blind_a_renumbered_session():
    assert passes("probe_test", "AStrayPlainPacket")


def test_false_unseen_a_packet_that_a_restarting_hand_off_missed_is_no_tunnel():
    assert passes("results_test", "APacketThatARestartingHandOff")


def test_fresh15_3_an_outage_whose_senders_try_twice_a_minute_is_one_incident():
    assert passes("results_test", "TriesHalfAMinuteApart")


def test_record6_2_strays_by_a_windows_carrier_take_no_outage_of_a_watch():
    assert passes("store_test", "StraysTakeNoOutageFromAFlows")


def test_record6_2_nor_one_with_two_tries_a_minute():
    assert passes("store_test", "StraysTakeNoThinOutage")


def test_provisional_copies_a_trailing_tap_counts_once_while_the_other_probes_are_late():
    assert passes("match_test", "ThatTrailCountOnce")


def test_chance_gap_after_a_lucky_start_is_not_suspect():
    assert passes("results_test", "AChanceGapAfterALuckyStart")


def test_counter_order_an_outage_whose_seconds_turn_final_out_of_order_counts_whole():
    assert passes("api_test", "AnOutageWhoseSecondsTurnFinal")
