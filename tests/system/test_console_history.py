"""The console in a browser, on two replayed minutes whose every figure is known."""

import csv
import math
import re
import shutil
from dataclasses import replace

import pytest
from browser import Page, chromium
from harness import Cluster, wait_for
from players import final_rows, replay
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.keys import Keys
from taps import MS, S, World

START = 1_767_225_600  # 2026-01-01 00:00:00 UTC
WHOLE = {"range": 120, "end": START + 120}
OUTWARD = {"src_site": "north", "dst_site": "ops"}
COMMANDS = "UDP 10.1.0.7:5000 → 10.2.0.9:7001"
LONG_HOST = "fd00:2:aaaa:bbbb:cccc:dddd:eeee:ffff"
BULK = f"UDP [{LONG_HOST}]:50000 → [fd00:1:aaaa:bbbb:cccc:dddd:eeee:ffff]:44300"


def story():
    """Blue drops half of the commands from 10 s to 14 s, and a quarter from 50 s to 54 s. On the way back, north's own
    LAN drops a fifth of the bulk flow throughout. north-h2, which faces Red, is blind from 80 s to 90 s."""
    world = World({"north": "e1 h1 h2", "ops": "e1 h1 h2"}, wait_ms=500)
    for tap in world.taps.values():
        if tap.position == "handoff":
            tap.clock += '\ncarrier = "%s"' % ("Blue" if tap.name.endswith("1") else "Red")
    world.taps["north-h2"].blind = lambda time: 80 * S <= time - START * S < 90 * S
    world.chatter((START - 5) * S, (START + 125) * S)
    for tick in range(120 * 40):
        time, second = START * S + tick * 25 * MS + MS, tick // 40
        dropped = (10 <= second < 14 and tick % 2 == 0) or (50 <= second < 54 and tick % 4 == 0)
        command = world.packet("north", "ops", src_port=5000, dst_port=7001, dscp=46)
        delay = 100 * MS + world.random.randrange(24 * MS)
        world.send(time, "north", "ops", replace(command, src="10.1.0.7"), wan=delay, reach=2 if dropped else 4)
        bulk = world.packet("ops", "north", src_port=50000, dst_port=44300)
        bulk = replace(bulk, src=LONG_HOST, dst=LONG_HOST.replace(":2:", ":1:"))
        world.send(time, "ops", "north", bulk, via=1, reach=3 if tick % 5 == 0 else 4)
        if tick % 4 == 0:
            delay = 400 * MS if tick == 1200 else 30 * MS
            world.send(time, "north", "ops", world.packet("north", "ops", src_port=6000), wan=delay, via=1)
    return world


@pytest.fixture(scope="module")
def world():
    return story()


@pytest.fixture(scope="module")
def api(world, tmp_path_factory):
    folder = tmp_path_factory.mktemp("history")
    cluster = Cluster(folder, world.network(), 1)
    try:
        cluster.start()
        replay(cluster, world)
        final_rows(cluster, START * S, (START + 120) * S)
        yield cluster.collectors[0]["api"]
    finally:
        cluster.stop()
        shutil.rmtree(folder)


@pytest.fixture(scope="module")
def driver():
    with chromium() as driver:
        yield driver


@pytest.fixture
def page(driver):
    return Page(driver)


def micros(text):
    return [float(value) * (1000 if unit == "ms" else 1) for value, unit in re.findall(r"([\d.]+) (ms|µs)", text)]


def test_a_percentiles_stated_error_holds_the_truth(api, page, world):
    passages = world.truth["north", "ops", "wan", ("10.1.0.7", "10.2.0.9", 17, 5000, 7001, 46)]
    delays = sorted(passage.delay_us("north-h1") for passage in passages if passage.exits)
    page.open(api, "flows", port=7001, segment="wan", **WHOLE)
    shown = [(0.99, page.column("#flows", "p99 delay")[0])]
    page.open(api, "path", **OUTWARD, **WHOLE)
    shown += zip([0.5, 0.99], re.findall("(?:median|p99) (.*)", page.text(".route .wan .entry", "Blue")), strict=True)
    page.open(api, metric="delay", **WHOLE)
    shown += [(0.5, page.column("#worst", "Median delay")[0])]
    for rank, text in shown:
        figure, error = micros(text)
        assert abs(figure - delays[math.ceil(rank * len(delays)) - 1]) <= error < 1500, text


def test_the_loss_tile_gives_a_share_of_the_counts_that_it_shows(api, page):
    page.open(api, **WHOLE)
    tile = page.text("#loss", "unknown").replace(",", "")
    share, lost, decided = map(float, re.search(r"([\d.]+)%\s+(\d+) of (\d+) samples", tile).groups())
    assert share == pytest.approx(100 * lost / decided, abs=0.05)


@pytest.mark.parametrize("order, first", [("loss", BULK), ("delay", ":6000 "), ("variation", ":6000 ")])
def test_worst_first_shows_the_figure_that_it_ranks_by(api, page, order, first):
    page.open(api, "flows", order=order, **WHOLE)
    texts = page.column("#flows", page.text("#flows th[aria-sort]"))
    figures = [int(text) if order == "loss" else micros(text)[0] for text in texts]
    assert len(figures) == 3 and figures == sorted(figures, reverse=True)
    assert first in page.text("#flows a.flow")


def test_a_search_finds_loss_in_any_segment(api, page):
    page.open(api, "flows", host=LONG_HOST, range=60, end=START + 60)
    assert "Ingress" in page.text("#flows tbody tr", "20% (480 of 2,400 packets)")
    page.click(".choice a[href*='segment=wan']")
    assert "20%" in page.text(".finding", "More is lost in Ingress")
    page.click("#flows a.flow")
    assert "20%" in page.text("#segments .ingress .alarm")


@pytest.mark.parametrize(
    "name, typed, found",
    [("dscp", "EF", COMMANDS), ("host", "10.1.0.7:5000", COMMANDS), ("host", f"[{LONG_HOST}]:50000", BULK)]
    + [("host", BULK, BULK)],
)
def test_filters_take_what_the_console_prints(api, page, name, typed, found):
    page.open(api, "flows", **WHOLE)
    page.type(f"#{name}", typed, Keys.ENTER)
    wait_for(lambda: page.texts("#flows a.flow") == [found])
    assert page.has_focus(f"#{name}")


def test_a_filter_typed_on_a_phone_outlives_a_tap(api, page):
    page.resize(390, 844, phone=True)
    page.open(api, "flows", **WHOLE)
    page.type("#port", "7001")
    page.touch(".choice a[href*='order=delay']", 0.5)
    page.text("#flows h2", "delay")
    assert page.settings()["port"] == "7001"
    assert page.column("#flows", "Flow")[0].startswith(COMMANDS) and len(page.texts("a.flow")) == 1


def test_a_flow_behind_a_blind_probe_is_not_known(api, page):
    flow = {"src": "10.1.0.9", "dst": "10.2.0.9", "proto": 17, "src_port": 6000, "dst_port": 9000, **OUTWARD}
    page.open(api, "flow", **flow, range=60, end=START + 86)
    page.type(".chart", Keys.END)
    page.text("#history tbody", "not known: tap silent at north-h2")
    page.open(api, "flow", **flow, range=4, end=START + 86)
    assert page.text("#segments .wan .empty") == "not known: tap silent at north-h2"
    page.open(api, "flows", src_site="north", segment="wan", port=6000, range=4, end=START + 86)
    page.text("#flows .empty", "north-h2 was blind")
    page.open(api, "flows", port=6000, segment="wan", range=4, end=START + 86)
    page.text("#flows .empty", "north-h2 was blind")
    page.open(api, "flows", port=1, range=4, end=START + 86)
    page.text("#flows .empty", "north-h2 was blind")
    page.open(api, "flows", port=1, range=4, end=START + 30)
    page.text("#flows .empty", "No sampled packet matches")


def test_time_that_no_probe_has_reported_is_awaited(api, page):
    page.open(api, range=60, end=START + 7200)
    assert page.text("#worst .empty", ":").startswith("not yet: waiting for")
    page.open(api, "path", **OUTWARD, range=60, end=START + 7200)
    assert page.text(".route .wan .empty").startswith("not yet: waiting for")


def test_an_unknown_cells_reason_is_one_key_away(api, page):
    page.open(api, range=10, end=START + 90)
    page.type("#matrix canvas", Keys.DOWN, Keys.UP)
    assert "partly unknown" in page.text(".tip", "north → ops")
    page.press(Keys.ENTER)
    assert "mirror port" in page.text(".notice.unknown", "tap silent at north-h2")


@pytest.mark.parametrize("length", [120, 86400, 30 * 86400])
def test_each_burst_has_its_own_headline_in_the_direction_asked_for(api, page, length):
    page.open(api, "path", **OUTWARD, range=length, end=START + 120)
    page.text(".finding")
    first, second, back = page.texts(".finding")
    assert first.startswith("Blue lost 50% (80 of 160 packets) from north to ops") and "00:00:10 to 00:00:14" in first
    assert second.startswith("Blue lost 25% (40 of 160 packets) from north to ops") and "00:00:50 to 00:00:54" in second
    assert back.startswith("In the other direction, Ingress lost 20%")
    assert "before this period" not in first + second


def test_a_path_shows_its_traffic_and_its_classes(api, page):
    page.open(api, "path", **OUTWARD, range=120, end=START + 120)
    assert re.search(r"b/s, [\d,]+ packets", page.text("#history table", "b/s"))
    assert "(120 of" in page.text("#classes tbody", "north → ops by Blue")


def test_a_burst_that_the_period_cuts_claims_no_start(api, page):
    page.open(api, "path", **OUTWARD, range=30, end=START + 42)
    assert "may have begun before this period" in page.text(".finding", "Blue")
    page.click(".finding a:nth-child(2)")
    assert "before this period" not in page.text(".finding", "00:00:10 to 00:00:14")


@pytest.mark.parametrize("view, link", [("path", ".finding a[href*='report']"), ("report", "#reports a")])
def test_a_carriers_report_shows_nothing_of_the_others(api, page, view, link):
    page.open(api, view, **OUTWARD, **WHOLE)
    page.click(link)
    wait_for(lambda: "/api/v1/report" in page.driver.current_url)
    assert "Red" not in page.text("body", "Blue")


@pytest.mark.parametrize(
    "name, value", [("end", "noon"), ("end", "1e300"), ("end", "-5"), ("end", "4102444800"), ("range", "Infinity")]
)
def test_a_bad_period_is_refused(api, page, name, value):
    page.open(api, "path", **OUTWARD, **{name: value})
    assert re.search(f'not "{value}"|2100-01-01 00:00:00 UTC has not come yet', page.text(".notice"))
    assert page.texts("#hold, .card") == []


@pytest.mark.parametrize("view", ["overview", "incidents", "path", "flows", "report"])
def test_every_view_takes_a_typed_period_and_steps_through_time(api, page, view):
    page.open(api, view, **OUTWARD)
    page.click("#period")
    page.type("#from_time", Keys.CONTROL + "a" + Keys.NULL, "2026-01-01 00:00:40")
    page.type("#to_time", Keys.CONTROL + "a" + Keys.NULL, "2026-01-01T01:01+01:00", Keys.ENTER)
    page.text("#period", "2026-01-01 00:00:40 to 00:01:00 UTC")
    steps = {"Earlier": "00:00:20 to 00:00:40", "Zoom out": "00:00:10 to 00:00:50", "Later": "00:00:50 to 00:01:30"}
    for label, period in steps.items():
        page.click(f"a[aria-label='{label}']")
        page.text("#period", period)


def test_a_period_whose_seconds_have_expired_is_shown_in_minutes(api, page):
    """Seconds take many minutes to expire, so the page is given the answer that it would get then."""
    page.open(api, "fleet")
    page.driver.execute_script(
        """const realFetch = fetch, omissions = [{kind: "expired", text: "seconds have expired"}];
        const needsSeconds = (url) =>
            ["start", "end"].some((name) => new URL(url, location).searchParams.get(name) % 60);
        window.fetch = async (url, options) =>
            needsSeconds(url) ? Response.json({rows: [], next: null, gaps: [], omissions}) : realFetch(url, options);
        location.hash = arguments[0]""",
        f"#/flows?port=7001&range=10&end={START + 15}",
    )
    assert "5% (120 of 2,400 packets)" in page.text("#flows tbody")
    assert "00:00:00 to 00:01:00" in page.text("#period")


def test_a_long_query_shows_its_progress_and_then_its_answer(api, page):
    page.open(api, "fleet")
    page.driver.execute_script(
        """const realFetch = fetch;
        window.fetch = async (url, options) => {
            if (!url.includes("/flows") || window.isRead) return realFetch(url, options);
            await new Promise((resolve) => setTimeout(resolve, 50));
            return Response.json({next: "w1.1.", progress: 0.37}, {status: 202});
        };
        location.hash = arguments[0]""",
        f"#/flows?port=7001&range=60&end={START + 60}",
    )
    page.text("main", "Reading: 37% done.")
    page.driver.execute_script("window.isRead = true")
    page.text("#flows tbody", "5% (120 of 2,400 packets)")


def test_charts_zoom_by_mouse_keyboard_and_touch(api, page):
    def zoomed_range():
        return int(wait_for(lambda: page.settings()["range"] != "120" and page.settings()["range"]))

    page.open(api, "path", **OUTWARD, **WHOLE)
    width = page.box(".u-over")["width"]
    page.until(".u-over", lambda over: ActionChains(page.driver).drag_and_drop_by_offset(over, width // 4, 0)).perform()
    assert zoomed_range() == pytest.approx(30, abs=2)

    page.open(api, "path", **OUTWARD, **WHOLE)
    page.type(".chart", Keys.HOME, *[Keys.RIGHT] * 10)
    assert "50% (20 of 40 packets)" in page.text("#history table", "00:00:10")
    page.press("+")
    page.text("#period", "00:00:05 to 00:01:05")
    page.text("[aria-busy=false]")
    assert page.has_focus(".chart")

    page.resize(390, 844, phone=True)
    page.open(api, "path", **OUTWARD, **WHOLE)
    page.touch(".u-over", 0.25, 0.5, 0.75)
    assert zoomed_range() == pytest.approx(60, abs=2)


@pytest.mark.parametrize("width", [1280, 390])
def test_views_fit_a_laptop_and_a_phone(api, page, width):
    page.resize(width, 800, phone=width < 700)
    for view in ["overview", "incidents", "path", "fleet", "report", "flows"]:
        page.open(api, view, range=600, end=START + 120, **(OUTWARD if view == "path" else {}))
        page.text("tbody")
        assert page.overflow() == 0, view
    flow, loss = page.box("td[data-heading=Flow]"), page.box("td[data-heading=Loss]")
    assert flow["top"] == loss["top"] and flow["right"] <= loss["left"] < loss["right"] <= width


def test_flows_can_be_exported(api, page, tmp_path):
    page.driver.execute_cdp_cmd("Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)})
    page.open(api, "flows", dscp="EF", segment="wan", **WHOLE)
    page.click("#export")
    (row,) = csv.DictReader(wait_for(lambda: list(tmp_path.glob("*.csv")))[0].read_text().splitlines())
    assert (row["flow.src"], row["sent"], row["lost"], row["to"]) == ("10.1.0.7", "4800", "120", "ops-h1")


def test_an_incident_leads_from_the_overview_to_its_path_flows_and_report(api, page):
    page.open(api)
    page.text("#incidents tbody", "north-h2")
    page.click("#incidents header a")
    page.type("#carrier", "Blue")
    wait_for(lambda: len(page.texts("#incidents tbody tr")) == 2)
    assert page.column("#incidents", "Incident") == ["Loss Blue: north → ops"] * 2
    assert page.column("#incidents", "Size") == ["25% (40 samples lost)", "50% (80 samples lost)"]
    assert page.column("#incidents", "When")[1] == "2026-01-01 00:00:10 to 00:00:14 UTC"

    for link, selector, text in [
        ("a[href^='#/path']", ".finding", "Blue lost 50%"),
        ("a[href^='#/flows']", "#flows tbody", "50% (80 of 160 packets)"),
        ("a[href*='report']", "body:not(:has(.top))", "Blue"),
    ]:
        page.click(f"#incidents tr:nth-child(2) {link}")
        assert "Red" not in page.text(selector, text)
        page.driver.back()


def test_flows_are_ranked_by_packets_lost_though_one_is_watched(start_cluster):
    world = World({"north": "h1", "ops": "h1"}, one_in=16)
    world.chatter((START - 2) * S, (START + 35) * S)
    for tick in range(6000):
        for port, every in {7001: 10, 7002: 80}.items():
            packet = world.packet("north", "ops", src_port=5000, dst_port=port)
            world.send(START * S + tick * 5 * MS, "north", "ops", packet, reach=1 if tick % every == 3 else 2)
    cluster = start_cluster(world.network() + '\n[[watch]]\nname = "w"\ndst_port = 7002\n', 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 30) * S)
    with chromium() as driver:
        page = Page(driver)
        page.open(cluster.collectors[0]["api"], "flows", range=30, end=START + 30, segment="any")
        sampled, watched = page.column("#flows", "Samples lost")
        assert int(sampled) < int(watched) == 75
        assert page.column("#flows", "Packets lost") == [f"about {16 * int(sampled)}", "75"]


@pytest.mark.parametrize("first, last", [(1085, 1515), (1030, 1580), (1096, 1604)])
def test_one_burst_has_one_figure_in_its_incident_its_path_and_its_report(start_cluster, first, last):
    """It begins and ends inside a second."""
    world = World({"north": "h1", "ops": "h1"}, wait_ms=500)
    world.chatter((START - 2) * S, (START + 45) * S)
    for tick in range(4000):
        world.send(START * S + tick * 10 * MS, "north", "ops", reach=2 - (first <= tick < last and tick % 3 == 0))
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 40) * S)
    with chromium() as driver:
        page, shares = Page(driver), []
        page.open(cluster.collectors[0]["api"], "incidents", range=40, end=START + 40)
        shares += page.column("#incidents", "Size")
        for link, figure in ("a[href^='#/path']", ".finding"), ("a[href*='report']", "body:not(:has(.top)) td"):
            page.click(f"#incidents {link}")
            shares.append(page.text(figure, "%"))
            driver.back()
    incident, path, report = (float(re.search(r"([\d.]+)%", text)[1]) for text in shares)
    assert incident == path == pytest.approx(report, abs=0.051)
