"""The judge of bench/machines catches each kind of broken promise that is planted in a record."""

import json
import math
import re
import subprocess
import sys
from argparse import Namespace
from pathlib import Path

import pytest

MACHINES = Path(__file__).parents[2] / "bench" / "machines"
sys.path.insert(0, str(MACHINES))
import history  # noqa: E402
import record  # noqa: E402
import layout  # noqa: E402

ANY = object()


def row(**changes):
    fields = {"time": 5, "src_site": "a", "dst_site": "b", "segment": "wan", "from": "a1", "flow": None}
    fields |= {"seconds": 1, "duplicates": 0, "repeats": 0, "reordered": 0, "one_in": 4}
    fields |= {"state": "final", "delivered": 8, "lost": 2, "unknown": 0, "pending": 0, "sent": 10, "delay_us": None}
    return fields | {"unknown_because": [], "waiting_for": []} | changes


def answer(at, *rows, route="paths", omissions=(), api="c1", **query):
    query = {name: value for name, value in ({"src_site": "a", "start": 0, "end": 60} | query).items() if value != ANY}
    entry = {"api": api, "route": route, "query": query}
    entry |= {"asked": at, "answered": at + 0.5, "omissions": omissions, "groups": record.summarise(list(rows))}
    return history.parse_answer(entry)


def broken_times(answers, apis=("c1",), **changes):
    options = Namespace(**{"start": 0, "duration": 90, "settle": 15, "apart": [], "spoke": [], "absent": []} | changes)
    return [rule for rule, _ in history.judge_times(history.time_streams(answers, options), set(apis), options)]


def omitted(kind, *lanes, times=None, **more):
    """A lane is the letters of its two sites."""
    return [{"kind": kind, "lanes": lanes or None, "times": times and [dict(zip(("start", "end"), times))], **more}]


EARLY = row(state="provisional")
LATER = row(time=6)
SOUTH = row(src_site="south", dst_site="ops")  # A cluster has it in shard 7.
LEG = row(segment="leg")
EMPTY_TRANSIT = row(segment="transit", state="provisional", sent=0, delivered=0, lost=0)
GROUP_FLOW = row(flow={"dst": "239.1.0.1"})
CLASSES = [row(dscp=0, sent=4, delivered=4, lost=0), row(dscp=46, sent=6, delivered=4)]
MINUTE = answer(1, row(time=0, seconds=60, sent=20, delivered=16, lost=4), step=60)


@pytest.mark.parametrize(
    "broken, answers",
    [
        (None, [answer(1, EARLY), answer(2, row()), answer(3, row())]),
        (None, [answer(1, row()), answer(1.2, EARLY), answer(1.3)]),
        (
            None,
            [answer(1, SOUTH, src_site="south"), answer(2, omissions=omitted("lacking", shard=7), src_site="south")],
        ),
        ("final_vanished", [answer(1, row()), answer(2, omissions=omitted("lacking", shard=7))]),
        (None, [answer(1, row()), answer(2, omissions=omitted("unreachable", "ac", "ba"))]),
        (None, [answer(1, row()), answer(2, omissions=omitted("cut_off"))]),
        (None, [answer(1, EARLY), answer(2, omissions=omitted("provisional", "ab")), answer(3, row())]),
        ("final_vanished", [answer(1, row()), answer(2, omissions=omitted("unreachable", "ac", ("a", "bb")))]),
        ("final_vanished", [answer(1, row()), answer(2, omissions=omitted("unreachable"))]),
        ("final_vanished", [answer(1, row()), answer(2, omissions=omitted("lost", "ab", times=(0, 5)))]),
        ("final_vanished", [answer(1, row()), answer(2, omissions=omitted("awaited", "ab"))]),
        (None, [answer(1, row()), answer(2, omissions=omitted("lost", times=(5, 6), shard=38))]),
        ("final_vanished", [answer(1, row()), answer(2, omissions=omitted("provisional", "ab"))]),
        ("loss_vanished", [answer(1, EARLY), answer(2, omissions=omitted("unreachable", "ac")), answer(3, row())]),
        (None, [answer(1, row()), answer(20, route="stream", omissions=omitted("unreachable", "ab"))]),
        ("stream_skipped", [answer(1, row()), answer(20, route="stream", omissions=omitted("unreachable", "ac"))]),
        ("minute_differs", [MINUTE, answer(2, row(), omissions=omitted("unreachable", "ac"))]),
        (None, [answer(1, row(), route="stream"), answer(2, row(), route="stream", src_site=ANY)]),
        ("stream_skipped", [answer(1, row(src_site="z"), src_site="z"), answer(20, route="stream", src_site=ANY)]),
        ("final_vanished", [answer(1, row(src_site="z"), route="stream", src_site=ANY), answer(2, src_site="z")]),
        ("final_changed", [answer(1, row()), answer(2, row(sent=11, delivered=9))]),
        ("final_changed", [answer(1, row()), answer(2, row(), row(lost=0, sent=8) | {"from": "a2"})]),
        ("final_vanished", [answer(1, row()), answer(2)]),
        ("final_turned_provisional", [answer(1, row()), answer(2, EARLY)]),
        ("loss_taken_back", [answer(1, EARLY), answer(2, row(lost=1, delivered=9))]),
        ("loss_vanished", [answer(1, EARLY), answer(2), answer(3, row())]),
        ("half_final", [answer(1, row(), EARLY | {"from": "a2"})]),
        ("row_repeated", [answer(1, row(), row())]),
        ("counts_do_not_add_up", [answer(1, row(sent=9))]),
        ("final_but_pending", [answer(1, row(sent=11, pending=1))]),
        ("unknown_without_cause", [answer(1, row(sent=11, unknown=1))]),
        ("wrong_degraded_flag", [answer(1, row(delay_us={"error_bound": 201, "degraded": False}))]),
        ("stream_repeated", [answer(1, row(), route="stream"), answer(2, row(), route="stream")]),
        ("stream_skipped", [answer(1, row()), answer(20, LATER, route="stream")]),
        ("never_final", [answer(1, EARLY), answer(2, LATER, route="stream")]),
        ("never_final", []),
        (None, [answer(1, EMPTY_TRANSIT), answer(2, LEG, route="stream")]),
        ("never_final", [answer(1, EMPTY_TRANSIT), answer(2, row(), route="stream")]),
        ("never_final", [answer(1, EMPTY_TRANSIT | {"sent": 1, "pending": 1}), answer(2, LEG, route="stream")]),
        (None, [MINUTE, answer(2, row(), LATER)]),
        ("minute_differs", [MINUTE, answer(2, row())]),
        ("minute_differs", [MINUTE, answer(2, row(), LATER, EARLY | {"time": 7})]),
        ("minute_differs", [MINUTE, answer(2, row(repeats=1), LATER)]),
        ("more_reordered_than_delivered", [answer(1, row(reordered=9))]),
        ("final_changed", [answer(1, LEG), answer(2, LEG | {"carrier": "Blue"})]),
        ("final_vanished", [answer(1, row(), LEG), answer(2, row())]),
        ("stream_skipped", [answer(1, row(), LEG), answer(20, row(), route="stream")]),
        (None, [answer(1, row()), answer(2, row(), EARLY | {"segment": "leg"})]),
        ("step_final_too_soon", [answer(1, LEG), answer(2, LEG, EARLY)]),
        ("step_final_too_soon", [answer(1, LEG), answer(2, LEG, EARLY | {"segment": "transit"})]),
        (None, [answer(1, row()), answer(2, *CLASSES, by="dscp")]),
        ("classes_differ", [answer(1, row()), answer(2, CLASSES[1], by="dscp")]),
        ("final_vanished", [answer(1, *CLASSES, by="dscp"), answer(2, by="dscp")]),
        (None, [answer(1, row()), answer(2, GROUP_FLOW | {"one_in": 1}, route="flows")]),
        ("flow_sparser_than_path", [answer(1, row()), answer(2, GROUP_FLOW | {"one_in": 8}, route="flows")]),
        ("final_changed", [answer(at, GROUP_FLOW | {"one_in": at}, route="flows") for at in (1, 2)]),
    ],
)
def test_the_judge_names_what_was_planted(broken, answers):
    assert list(history.judge(answers, 0, 9)) == ([broken] if broken else [])


@pytest.mark.parametrize("last_page, why", [([LATER], "with more to come"), ([], "though it ran dry")])
def test_the_judge_tells_a_stream_that_ended_behind_from_one_that_skipped(last_page, why):
    answers = [answer(1, row()), answer(20, *last_page, route="stream")]
    assert history.judge(answers, 0, 9)["stream_skipped"][0].endswith(why)


@pytest.mark.parametrize(
    "asked, unfinished, broken", [(9, None, True), (9, 6, True), (9, 5, False), (8, None, False), (11, None, False)]
)
def test_a_status_vouches_for_earlier_seconds_once_the_traffic_is_over(asked, unfinished, broken):
    status = {"api": "c1", "asked": asked, "answered": asked + 0.5, "status": {"oldest_unfinished": unfinished}}
    found = history.judge([answer(10, EARLY), answer(11, row())], 0, 9, [status])
    assert list(found) == ["status_too_early"] * broken


@pytest.mark.parametrize(
    "outage, apart, late",
    [(None, [], True), ([5, 6], [], False), ([20, 30], [], True), ([5, 6], ["b"], False), ([5, 6], ["c"], True)],
)
def test_only_an_outage_excuses_a_late_second(outage, apart, late):
    answers = [answer(16, row(), route="stream"), answer(16, LATER, route="stream")]
    assert broken_times(answers, outage=outage, apart=apart) == ["late"] * late


@pytest.mark.parametrize("segment, late", [("leg", False), ("transit", False), ("wan", True), ("end_to_end", True)])
def test_an_outage_of_a_hub_excuses_only_legs_and_transits(segment, late):
    answers = [answer(16, row(segment=segment), route="stream")]
    assert broken_times(answers, outage=[5, 6], apart=["hub"], spoke=["a"]) == ["late"] * late


@pytest.mark.parametrize("read_at, broken", [(65, []), (66, ["backlog_late"])])
def test_a_backlog_is_owed_a_minute_after_the_outage(read_at, broken):
    assert broken_times([answer(read_at, row(), route="stream")], outage=[5, 6]) == broken


@pytest.mark.parametrize(
    "first, second, absence, late",
    [
        (8, 15, None, False),
        (8, 16, None, True),
        (8, 66, None, True),
        (8, None, None, True),
        (8, 66, ("c1", 7, 60), True),
        (8, 66, ("c2", 7, 60), False),
        (8, 66, ("c2", 7, 50), True),
        (8, 66, ("c2", 20, 60), True),
        (8, None, ("c2", 7, "inf"), False),
    ],
)
def test_every_collector_that_is_there_must_serve_in_time(first, second, absence, late):
    answers = [answer(first, row(), route="stream")]
    answers += [answer(second, row(), route="stream", api="c2")] if second else []
    found = broken_times(answers, apis={"c1", "c2"}, outage=None, absent=[absence] if absence else [])
    assert found == ["served_late"] * late


@pytest.mark.parametrize(
    "first, second, late", [(30, 39, False), (30, 41, True), (15.9, 16.1, False), (15, 17, True), (8, 17, True)]
)
def test_a_second_of_an_outage_may_trail_the_first_collector(first, second, late):
    answers = [answer(first, row(), route="stream"), answer(second, row(), route="stream", api="c2")]
    assert broken_times(answers, apis={"c1", "c2"}, outage=[5, 6]) == ["served_late"] * late


def test_a_case_tells_when_each_collector_is_absent():
    assert layout.Case.read("second-fault").absences("c2") == [(50, 65)]
    assert layout.Case.read("kill").absences("c1") == [(15, math.inf)]
    assert layout.Case.read("stolen-cpu").absences("c1") == []


@pytest.mark.parametrize(
    "subject, mib, sent_bytes, broken",
    [
        ("--process=collector", 1024, 0, None),
        ("--process=collector", 1025, 0, "over_memory"),
        ("--link", 0, 249_000, None),
        ("--link", 0, 251_000, "over_budget"),
    ],
)
def test_memory_and_the_link_have_limits(tmp_path, subject, mib, sent_bytes, broken):
    use = {"cpu_s": 0, "main_cpu_s": 0, "bytes": mib << 20}
    rest = {"collector": use, "cores": {"all": 0, "idle": 0}}
    samples = [{"before": at, "after": at, "sent_bytes": at * 10 * sent_bytes} | rest for at in (0, 0.1)]
    (tmp_path / "samples").write_text("".join(json.dumps(sample) + "\n" for sample in samples))
    command = [sys.executable, MACHINES / "usage.py", tmp_path / "samples", "--start=0", "--duration=1"]
    done = subprocess.run([*command, "--calm-until=1", subject], capture_output=True, text=True)
    assert (done.returncode, re.findall(r"over_\w+", done.stdout)) == ((1, [broken]) if broken else (0, []))
