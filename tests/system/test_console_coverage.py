"""The console in a browser: a figure looks healthy only if it covers the period and the traffic shown."""

import re
import shutil
from dataclasses import replace

import pytest
from browser import Page, chromium
from harness import Cluster
from players import final_rows, replay
from taps import MS, S, World
from test_console_wording import START, edit_answers

PATH = {"src_site": "north", "dst_site": "ops"}
TIME = {"range": 20, "end": START + 20}
FLOWS = 60
FAULTS = {
    "none": '{state: "whole", time: 1, traffic: 1}',
    "dead": '{state: "not_yet", time: 0.5, traffic: 1, uncounted: true, why: "waiting for north-e1"}',
    "blind": '{state: "not_known", time: 0.95, traffic: 1, uncounted: true, why: "north-e1 was blind"}',
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """north's flows lose nothing, and change carrier after 10 s. A host at ops keeps tracing its route to north."""
    world = World({"north": "e1 h1 h2", "ops": "e1 h1 h2", "west": "h1"}, wait_ms=500)
    world.chatter((START - 5) * S, (START + 25) * S)
    for tick in range(20 * 200):
        time = START * S + tick * 5 * MS + MS
        packet = world.packet("north", "ops", src_port=5000 + tick % FLOWS, dst_port=7001)
        world.send(time, "north", "ops", replace(packet, dscp=tick // FLOWS % 2), via=tick // 2000)
        if tick % 100 == 0:
            world.send(time, "ops", "north", world.packet("ops", "north", dst_port=33434, ttl=4), reach=2)
    folder = tmp_path_factory.mktemp("coverage")
    cluster = Cluster(folder, world.network(), 1)
    try:
        cluster.start()
        replay(cluster, world)
        final_rows(cluster, START * S, (START + 20) * S)
        yield cluster
    finally:
        cluster.stop()
        shutil.rmtree(folder)


@pytest.fixture
def show(cluster):
    """Opens a view, with a change to the answers of one route."""
    with chromium() as driver:
        page = Page(driver)

        def show(view, route=None, change="", **settings):
            if route:
                edit_answers(page, route, change)
            page.open(cluster.collectors[0]["api"], view, **{**TIME, **settings})
            return page

        yield show


def test_a_traceroute_blinds_no_probe(cluster):
    rows = cluster.rows(src_site="ops", dst_site="north", segment="wan", start=START, end=START + 20, step="all")
    assert "ttl_expired" in {cause["reason"] for row in rows for cause in row["unknown_because"]}
    assert {row["blind_seconds"] for row in rows} == {0}


@pytest.mark.parametrize("fault", FAULTS)
def test_no_screen_is_green_for_time_that_its_entry_probe_did_not_measure(show, fault):
    def assert_judged(page, selector, about):
        page.text(f"{selector} .loss")
        said = [text for text in page.texts(selector) if re.search(about, text, re.S)]
        assert {bool(re.search(r"(?<![\d.])0% \(", text)) for text in said} == {fault == "none"}, said

    change = f"""answer.rows?.forEach((row, index) => {{
        const own = row.from === "north-e1" ? {FAULTS[fault]} : answer.coverage[index];
        answer.coverage[index] = {{...own, all_segments: answer.coverage[index].all_segments && {FAULTS[fault]}}};
    }})"""
    page = show("path", "api/v1", change, **PATH, segment="egress")
    for selector in ".entry", "#classes tbody tr", "#history tbody tr":
        assert_judged(page, selector, "(?<!at )north-e1")
    assert any("b/s" in text for text in page.texts(".entry") if text.startswith("north-e1")) == (fault == "none")
    for segment in "any", "egress":
        assert_judged(show("flows", **PATH, port=7001, segment=segment), "#flows tbody tr", "7001")
    page.click("#flows a.flow")
    for selector in ".entry", "#history tbody tr":
        assert_judged(page, selector, r"north-e1.*\d of \d")


def test_a_rate_leaves_out_the_time_before_the_probes_started(show):
    def rate(length):
        text = show("path", **PATH, range=length).text(".egress .entry", "b/s")
        return float(re.search(r"([\d.]+) kb/s", text)[1])

    assert rate(3600) == pytest.approx(rate(20), rel=0.3)


def test_a_gap_touches_only_its_own_lanes_and_times(show):
    def said(lane, start):
        gap = (
            f'{{state: "not_known", why: "", text: "", lanes: [{lane}], times: [{{start: {start}, end: {start + 5}}}]}}'
        )
        page = show("flows", **PATH, port=9)
        page.text("#flows", "No sampled packet")
        page.driver.execute_script(
            f"""const real = window.fetch;
            const lacks = {{omissions: [{gap}], gaps: [{gap}]}};
            window.fetch = async (url) => Response.json({{...await (await real(url)).json(), ...lacks}});
            location.hash += "&proto=17";"""
        )
        page.text(".notice", "Not covered")
        return page.text("#flows")

    assert "not known" in said(["north", "ops"], START)
    assert "No sampled packet" in said(["north", "west"], START)
    assert "No sampled packet" in said(["north", "ops"], START - 10)


def test_the_wan_goes_with_its_unseen_share(show):
    change = 'answer.unseen = [{src_site: "north", dst_site: "ops", share: 0.25}];'
    change += """const partly = {state: "not_known", time: 1, traffic: 0.75, why: "some packets pass no hand-off"};
        if (answer.total) answer.total.coverage = partly;
        answer.rows?.forEach((row, index) => row.segment === "wan" && (answer.coverage[index] = partly))"""
    assert show("overview", "api/v1", change).text("#loss b", "n") != "0%"
    page = show("path", **PATH, segment="end_to_end")
    assert "0% (" not in page.text(".wan .entry", "covers 75% of the packets")
    page.text("main", "lack 25% of the packets")
    show("flows", **PATH, segment="wan").text("main", "lack 25% of the packets")
    page.click("#flows a.flow")
    page.text("#segments")
    page.text("main", "lack 25% of the packets")


def test_flows_with_many_rows_each_are_all_listed(show):
    assert len(show("flows", **PATH, port=7001).column("#flows", "Flow")) == FLOWS


def test_a_segment_that_knows_a_flow_by_another_name_is_not_called_idle(show):
    page = show("flows", "flows", 'answer.rows = answer.rows.filter((row) => row.segment !== "wan")', **PATH, port=7001)
    page.click("#flows a.flow")
    assert "NAT" in page.text(".wan .empty")


def test_an_incident_at_a_hub_has_its_own_place_times_and_flows(show):
    def path(src, dst):
        return (
            f'{{src_site: "{src}", dst_site: "{dst}", from: "west-h1", step: {{src_site: "west", dst_site: "west"}}}}'
        )

    incident = f"""{{id: "1", kind: "loss", start: {START + 5}, end: {START + 9}, counted_start: {START + 4},
        counted_end: {START + 9}, segment: "transit", carrier: null, other_carriers: [], site: "west", direction: null,
        src_site: "north", dst_site: "ops", paths: [{path("north", "ops")}, {path("ops", "north")}], lost: 9,
        loss_percent: 5, summary: ""}}"""
    page = show("incidents", "incidents", f"answer.incidents = [{incident}]")
    assert "counted 00:00:04 to 00:00:09" in page.text("#incidents tbody", "Transit: through west")
    page.click("#incidents .links a")
    page.text("#extent")
    assert "site" not in page.settings() and "src_site=ops&dst_site=north" in page.settings()["paths"]


def test_the_leg_that_lost_the_most_on_all_its_carriers_is_marked(show):
    change = """const wan = answer.rows.find((row) => row.segment === "wan" && row.src_site === "north");
        const legs = [["north-h1", "west-h1", 100], ["north-h2", "west-h1", 100], ["west-h1", "ops-h1", 150]];
        if (wan && url.includes("step=all"))
            answer.rows.push(...legs.map(([from, to, lost]) => ({...wan, segment: "leg", from, to: [to], lost})))"""
    assert "north → west · lost the most" in show("path", "paths", change, **PATH).text(".legs")


def test_a_flow_behind_a_nat_is_listed_once(start_cluster):
    world = World({"a": "e1 h1", "b": "e1 h1"}, wait_ms=500)
    world.taps["a-h1"].rewrite = lambda packet: replace(packet, src="10.1.200.1")
    for tick in range(500):
        world.send(START * S + tick * 20 * MS + MS, "a", "b", world.packet("a", "b", src_port=7000))
    world.chatter((START - 3) * S, (START + 14) * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 10) * S)
    with chromium() as driver:
        page = Page(driver)
        page.open(cluster.collectors[0]["api"], "flows", range=10, end=START + 10, src_site="a", dst_site="b")
        assert len(page.column("#flows", "Flow")) == 1
        assert "10.1.200.1" in page.text("#renamed")
