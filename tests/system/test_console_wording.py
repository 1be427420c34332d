"""The console in a browser: each link, filter and reason is true of what it stands beside."""

import re
import shutil

import pytest
from browser import Page, chromium
from harness import Cluster
from players import final_rows, replay
from selenium.webdriver.common.keys import Keys
from taps import MS, S, World

START = 1_767_225_600  # 2026-01-01 00:00:00 UTC
WHOLE = {"range": 60, "end": START + 60}


def story():
    """From 10 s to 14 s Blue drops a quarter to and from north, while Red drops half from ops to west. Blue does so
    again from 50 s to 54 s."""
    world = World({site: "h1 h2" for site in ("north", "ops", "west")}, wait_ms=500)
    for tap in world.taps.values():
        tap.clock += '\ncarrier = "%s"' % ("Blue" if tap.name.endswith("1") else "Red")
    world.chatter((START - 5) * S, (START + 65) * S)
    for tick in range(60 * 40):
        time, second = START * S + tick * 25 * MS + MS, tick // 40
        for src, dst in ("north", "ops"), ("ops", "north"), ("north", "west"), ("west", "north"):
            dropped = second % 40 in range(10, 14) and tick % 4 == 0
            world.send(time, src, dst, world.packet(src, dst, src_port=5000), reach=2 - dropped)
        dropped = 10 <= second < 14 and tick % 2 == 0
        world.send(time, "ops", "west", world.packet("ops", "west", src_port=6000), via=1, reach=2 - dropped)
        world.send(time, "west", "ops", world.packet("west", "ops", src_port=7000), via=1)
    return world


@pytest.fixture(scope="module")
def api(tmp_path_factory):
    folder, world = tmp_path_factory.mktemp("wording"), story()
    cluster = Cluster(folder, world.network(), 1)
    try:
        cluster.start()
        replay(cluster, world)
        final_rows(cluster, START * S, (START + 60) * S)
        yield cluster.collectors[0]["api"]
    finally:
        cluster.stop()
        shutil.rmtree(folder)


@pytest.fixture
def page():
    with chromium() as driver:
        yield Page(driver)


def edit_answers(page, route, script):
    """For states that a replay cannot hold still. `script` changes `answer`."""
    source = f"""const real = window.fetch;
        window.fetch = async (url, ...rest) => {{
          if (!String(url).includes("{route}")) return real(url, ...rest);
          const answer = await (await real(url, ...rest)).json();
          {script};
          return Response.json(answer);
        }}"""
    page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})


def test_a_stages_blip_hides_no_far_greater_loss_from_end_to_end(api, page):
    outage = 'row.segment === "end_to_end" && row.seconds === 1 && row.time %% 60 >= 5 && row.time < %d' % (START + 40)
    edit_answers(page, "paths", f"for (const row of answer.rows) if ({outage}) [row.lost, row.delivered] = [40, 0]")
    page.open(api, "path", src_site="north", dst_site="ops", **WHOLE)
    page.text(".finding", "00:00:05 to 00:00:40")


@pytest.mark.parametrize("length", [86400, 7 * 86400])
def test_a_held_period_takes_in_nothing_after_its_end(api, page, length):
    page.open(api, "path", src_site="north", dst_site="ops", range=length, end=START + 30)
    assert "00:00:10 to 00:00:14" in page.text(".finding")
    assert len(page.texts(".finding:not(.aside)")) == 1
    assert "2026-01-01 00:00:30 UTC" in page.text("#period")
    page.type(".chart", Keys.END)
    assert "(40 of 1,200 packets)" in page.text("#history tbody")


def test_flows_hit_keeps_to_the_incidents_carrier_and_site(api, page):
    page.open(api, "incidents", carrier="Blue", range=30, end=START + 30)
    assert page.column("#incidents", "Incident") == ["Loss Blue: to and from north, 4 paths"]
    page.click("#incidents a[href^='#/flows']")
    flows = page.column("#flows", "Flow")
    assert len(flows) == 4 and all("Blue" in flow and "north" in flow for flow in flows)
    page.click("#extent a")
    assert "ops → west" in page.text("#flows tbody tr", "Red")


def test_identical_packets_do_not_make_a_probe_blind(api, page):
    cause = "{reason: 'identical_packets', probe: row.from}"
    edit_answers(page, "v1/paths", f"for (const row of answer.rows) row.unknown_because.push({cause})")
    page.open(api, "flows", host="192.168.1.1", **WHOLE)
    assert page.text("#flows .empty", ".").startswith("No sampled packet matches")
    flow = {"src": "10.3.0.9", "dst": "10.2.0.9", "proto": 17, "src_port": 1, "dst_port": 9000}
    page.open(api, "flow", src_site="west", dst_site="ops", **flow, **WHOLE)
    assert page.text("#segments .wan .empty") == "no samples" and page.texts(".notice.unknown") == []


@pytest.mark.parametrize(
    "state, figure", [("not_yet", "not yet known (no records so far)"), ("not_known", "not known (none counted)")]
)
def test_a_cell_with_no_samples_gives_its_own_reason(api, page, state, figure):
    figures = "{sent: 0, lost: 0, unknown: 0, pending: 0, loss: null, coverage: 0}"
    edit_answers(
        page,
        "matrix",
        f"""answer.coverage = [{{state: "{state}", time: 0, traffic: 1, why: "its own reason"}}];
        for (const cell of answer.cells)
          for (const [column, value] of Object.entries({figures})) cell[answer.columns.indexOf(column)] = value""",
    )
    page.open(api, **WHOLE)
    assert figure in page.column("#worst", "Loss")[0] and "its own reason" in page.column("#worst", "State")[0]


def test_an_address_with_a_port_is_one_end_of_a_flow(api, page):
    page.open(api, "flows", host="10.1.0.9:9000", **WHOLE)
    flows = page.column("#flows", "Flow")
    assert len(flows) == 2 and all("→ 10.1.0.9:9000" in flow for flow in flows)


def test_an_unknown_order_is_refused(api, page):
    page.open(api, "flows", order="constructor", **WHOLE)
    page.text("#flows h2", "by constructor")
    assert "order" in page.text(".notice")


def test_a_live_report_claims_no_dates(api, page):
    page.open(api, "report")
    assert page.text("#period") == "The last 24 h ▾"


def test_a_report_covers_just_the_period_that_was_given(api, page):
    end, month = 1_767_222_000, 31 * 86400  # December, an hour east of UTC.
    page.open(api, "report", end=end, range=month)
    assert f"start={end - month}&end={end}" in page.until("#reports a", lambda link: link.get_attribute("href"))


def test_fleet_gives_each_probes_silence(api, page):
    edit_answers(
        page,
        "status",
        """for (const probe of answer.probes) {
          probe.silent_seconds = {"west-h1": 9, "west-h2": 321}[probe.name];
          probe.state = probe.silent_seconds ? "silent" : "ok";
        }""",
    )
    page.open(api, "fleet")
    assert "retire NAME" in page.text("#troubles", "All probes of west have been silent for 9 s to 5 min")


def test_stale_since_is_by_the_collectors_clock(api, page):
    edit_answers(page, "status", f"if (window.isCut) throw new Error('cut'); answer.time = {START + 3600}")
    page.open(api, "fleet")
    page.text(".pulse", "Live")
    page.driver.execute_script("window.isCut = true")
    assert re.search(r"since (00:59:59|01:00:0\d) UTC", page.text(".pulse", "Stale"))


def test_one_carriers_calm_is_no_figure_for_a_path_whose_other_probe_is_silent(api, page):
    silent = '{state: "not_known", time: 0.5, traffic: 1, uncounted: true, why: "ops-h2 was blind"}'
    edit_answers(page, "matrix", f"answer.coverage = [answer.total.coverage = {silent}]")
    page.open(api, range=10, end=START + 30)
    assert {text.split(" (")[0] for text in page.column("#worst", "Loss")} == {"not known"}
    assert "not known" in page.text("#loss")


LATE = f"""answer.oldest_unfinished = {START + 30};
    answer.holdups = [["north", {START + 40}, ["ops-h1"]], ["west", {START + 30}, ["ops-h1", "west-h2"]]].map(
      ([site, since, waiting_for]) => ({{site, other_site: "ops", since, waiting_for, why: ""}}))"""


@pytest.mark.parametrize(
    "view, sites, end",
    [("overview", {}, 30), ("report", {}, 30), ("path", {"src_site": "north", "dst_site": "ops"}, 40)],
)
def test_hold_ends_at_the_last_second_that_is_final_in_the_view(api, page, view, sites, end):
    edit_answers(page, "status", LATE)
    page.open(api, view, **sites)
    assert page.text(".notice.late").count("ops-h1") == 1
    page.click("#hold")
    page.text("#hold", "Held")
    assert int(page.settings()["end"]) == START + end


def test_a_dead_probe_is_not_upstaged_by_identical_packets(api, page):
    causes = "{reason: 'identical_packets', probe: row.from}, {reason: 'not_capturing', probe: 'ops-h1'}"
    edit_answers(page, "v1/paths", f"for (const row of answer.rows) row.unknown_because.push({causes})")
    page.open(api, "path", src_site="north", dst_site="ops", **WHOLE)
    assert "not capturing at ops-h1" in page.text(".notice.unknown")


def test_an_incidents_size_names_its_units(api, page):
    page.open(api, "incidents", carrier="Blue", range=30, end=START + 30)
    assert page.column("#incidents", "Size") == ["25% on the worst path (160 samples lost on all)"]


def test_a_flow_is_found_as_the_commands_print_it(api, page):
    page.open(api, "flows", host="10.1.0.9:5000 > 10.2.0.9:9000", **WHOLE)
    assert len(page.column("#flows", "Flow")) == 1


def test_a_link_to_no_flow_says_so(api, page):
    page.open(api, "flow")
    assert "names no flow" in page.text(".notice")
