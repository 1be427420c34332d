"""The console in a browser: what it says of incidents and clocks is no more than is known."""

from test_console_wording import WHOLE, api, edit_answers, page  # noqa: F401


def test_an_incident_names_its_whole_path_and_says_that_it_may_change(api, page):  # noqa: F811
    edit_answers(page, "incidents", 'for (const one of answer.incidents) one.part_of = "a leg of east to ops"')
    page.open(api, "incidents", carrier="Red", **WHOLE)
    assert "provisional" in page.text("#incidents", "Red: ops → west (a leg of east to ops)")


def test_the_list_names_paths_that_it_could_not_judge(api, page):  # noqa: F811
    thin = '{src_site: "ops", dst_site: "west", reason: "few_samples"}'
    edit_answers(page, "incidents", f"answer.unjudged = [{thin}]; answer.unjudged_count = 3")
    page.open(api, "incidents", **WHOLE)
    assert page.text("#unjudged", "missed") == "Incidents may be missed on ops → west (few samples) and 2 more paths."


def test_time_that_was_borrowed_roughly_is_no_bad_clock(api, page):  # noqa: F811
    blame = "west-h1 has no clock source, and its hops to west-h2 leave 468 µs of error: give it one"
    edit_answers(
        page,
        "status",
        f"""answer.degraded = [{{src_site: "ops", dst_site: "west", blame: "{blame}"}}];
        for (const probe of answer.probes) probe.state = "ok" """,
    )
    page.open(api, "fleet")
    assert "Bad clock" not in page.text("#troubles", "Borrowed time is rough at west")
    assert set(page.column("#probes", "State")) == {"● ok"}
