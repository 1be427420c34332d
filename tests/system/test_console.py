"""The console in a browser, against running clusters: live traffic, and probes and collectors that fail."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
import urllib.parse
import urllib.request

import pytest
from browser import Page, chromium
from frames import CaptureFormat, Packet, ethernet, ip
from harness import SOJOURN, sojourn, wait_for
from known_traffic import NETWORK, START, play
from selenium.webdriver.common.keys import Keys

# An edge with a bad clock comes first on every path from south, but is no end of the WAN.
FAULTS = """
seconds = 10_000
sites.count = 3
traffic = {packets_per_second = 48000, flows = 9000}
clock = [{probe = "south-e1", max_error_us = 700}, {probe = "south-h2", max_error_us = 900}]
path = [{src = "north", dst = "ops", carrier = 1, from_s = 1, until_s = 5, loss_share = 0.3}]
cut = [{probe = "ops-h1", from_s = 8}]
"""


@contextlib.contextmanager
def demo(folder, *options):
    process = subprocess.Popen([SOJOURN, "demo", "--dir", folder, *options], stdout=subprocess.DEVNULL)
    try:
        wait_for((folder / "cluster.json").exists, 120)
        yield json.loads((folder / "cluster.json").read_text())["collectors"]
    finally:
        # The second signal skips the check of the rows, which would wait for what these tests have cut off.
        while process.poll() is None:
            process.send_signal(signal.SIGINT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(2)


@pytest.fixture
def page():
    with chromium() as driver:
        yield Page(driver)


def get(api, route):
    with urllib.request.urlopen(f"{api}/api/v1/{route}", timeout=30) as reply:
        return json.load(reply)


def lost_by_carrier_a(api, path):
    """Samples, in the last minute's final seconds that lost a tenth or more."""
    ends, now = f"src_site={path['src_site']}&dst_site={path['dst_site']}", int(time.time())
    rows = get(api, f"paths?{ends}&state=final&start={now - 60}&end={now}")["rows"]
    # On a path that may pass a hub, only the legs name a carrier.
    rows = [row for row in rows if row["segment"] in ("wan", "leg") and row.get("carrier") == "carrier-a"]
    return sum(row["lost"] for row in rows if 10 * row["lost"] >= row["sent"])


def test_three_clicks_lead_from_a_loss_burst_to_its_carrier_and_a_flow(tmp_path, page):
    with demo(tmp_path / "demo") as (collector, *_):
        page.driver.get(collector["api"])
        page.text(".pulse", "Live from c1")
        page.text(".tile.alarm", "Paths losing")
        page.text("#worst tbody tr:has(.heat-3, .heat-4)")
        page.keep_picture("overview")

        page.click("#worst tbody tr a")
        # The edges sample more than the hand-offs, so a burst can stand out end to end before it does at a carrier.
        assert page.text(".finding").startswith(("carrier-a lost ", "End to end lost "))
        wait_for(lambda: lost_by_carrier_a(collector["api"], page.settings()) >= 10, 30)
        page.driver.refresh()
        assert page.text(".finding").startswith("carrier-a lost ")
        page.text(".entry.alarm")
        page.until(".uplot canvas", lambda canvas: canvas.is_displayed())
        page.keep_picture("path")

        page.click(".finding a")
        flow = page.text("#flows tbody tr a", "→")
        assert " to " in page.column("#flows", "Loss range")[0], "a confidence interval"
        page.keep_picture("flows")

        page.click("#flows tbody tr a")
        assert re.search(r"range [\d.]+% to [\d.]+%", page.text("#segments .wan .entry.alarm"))
        assert page.text("h1").split()[0] == flow.split()[0]
        page.keep_picture("flow")

        title = page.text("h1")
        page.driver.refresh()
        assert page.text("h1") == title, "the URL holds the view"

        page.click(".top a[href^='#/fleet']")
        assert page.text("#probes tbody").count("b/s") >= 16
        page.keep_picture("fleet")
        assert page.errors() == []

        page.driver.get(collector["api"] + "/#/flows?host=<b>bold")
        # While a probe is late, the notice of that comes first.
        wait_for(lambda: any("<b>bold" in notice for notice in page.texts(".notice")), 30)

        os.kill(collector["pid"], signal.SIGKILL)
        page.text(".pulse", "Stale")
        with subprocess.Popen(collector["command"]) as restarted:
            try:
                page.text(".pulse", "Live from c1")
            finally:
                restarted.terminate()


@pytest.fixture(scope="class")
def ailing(tmp_path_factory):
    """The collectors of a demo, and the second since which ops-h1 has held up more rows than they keep in memory."""
    folder = tmp_path_factory.mktemp("ailing")
    (folder / "faults.toml").write_text(FAULTS)
    with demo(folder / "demo", "--scenario", folder / "faults.toml") as collectors:

        def held_up_since():
            api = collectors[0]["api"]
            ranking = get(api, "flows?last=600&step=all&order=loss&limit=1&segment=wan&src_site=north&dst_site=ops")
            status = get(api, "status")
            since = [holdup["since"] for holdup in status["holdups"] if holdup["waiting_for"] == ["ops-h1"]]
            return (
                ranking["unavailable"]
                and all(row["seconds"] < 600 for row in ranking["rows"])
                and since
                and status["time"] > min(since) + 15
                and min(since)
            )

        yield collectors, wait_for(held_up_since, 180)


class TestWithFaults:
    def test_a_dead_probe_hides_none_of_its_sites_final_flows(self, ailing, page):
        (collector, *_), since = ailing
        page.open(collector["api"], "flows", src_site="north", dst_site="ops", segment="wan", range=600)
        assert int(page.column("#flows", "Samples lost")[0]) >= 5
        assert "waiting for ops-h1" in page.text(".notice.late")

        page.open(collector["api"], "flows", segment="wan", range=5, end=since + 10, **{"from": "ops-h1"})
        assert "No sampled packet" not in page.text("#flows .empty", "waiting for ops-h1")

    @pytest.mark.parametrize("kind", ["flows", "paths"])
    def test_nor_does_it_hide_them_from_the_api_and_commands(self, ailing, kind):
        (collector, *_), _ = ailing
        asked = {
            "last": "600",
            "step": "all",
            "order": "loss",
            "segment": "wan",
            "src_site": "north",
            "dst_site": "ops",
        }
        worst, *others = get(collector["api"], f"{kind}?{urllib.parse.urlencode(asked)}")["rows"]
        assert worst["lost"] >= 5 and (worst["flow"], worst["from"]) not in [
            (row["flow"], row["from"]) for row in others
        ]
        flags = [f"--{name.replace('_', '-')}={value}" for name, value in asked.items()]
        printed = sojourn(kind, "--api", collector["api"], *flags, "--format", "jsonl", check=False).stdout
        assert json.loads(printed.splitlines()[0])["lost"] >= 5

    def test_a_flow_behind_a_dead_probe_is_awaited(self, ailing, page):
        (collector, *_), since = ailing
        page.open(collector["api"], "flows", segment="wan", order="delay", range=600, **{"from": "ops-h1"})
        page.click("#flows a.flow")
        page.type("#history .chart", Keys.END)
        assert page.text("#history tbody", "not yet: waiting for ops-h1")

    def test_notices_are_about_the_period_shown(self, ailing, page):
        (collector, *_), since = ailing
        page.open(collector["api"], "path", src_site="north", dst_site="ops", range=60, end=since)
        page.text("#history")
        assert page.texts(".notice.late") == []
        page.open(collector["api"], range=60, end=since)
        page.text("#worst tbody")
        assert page.texts(".notice.late, #probes") == []
        page.open(collector["api"], "path", src_site="north", dst_site="south", range=60, end=since - 3600)
        page.text(".route", "no samples")
        assert page.texts(".notice") == []

    def test_a_degraded_segment_names_only_its_own_clocks(self, ailing, page):
        (collector, *_), _ = ailing
        page.open(collector["api"], "path", src_site="south", dst_site="north")
        assert "south-e1" not in page.text(".notice.degraded", "south-h2 declares an error of 900 µs")
        page.click(".choice a[href*='end_to_end']")
        assert "south-h2" not in page.text(".notice.degraded", "south-e1 declares an error of 700 µs")

    @pytest.mark.parametrize("length", [60, 3600, 86400])
    def test_a_held_period_is_over_and_final(self, ailing, page, length):
        (collector, *_), _ = ailing
        page.open(collector["api"], "path", src_site="north", dst_site="south", range=length)
        page.click("#hold")
        held = time.time()
        page.text("#hold", "Held")
        page.text("[aria-busy=false] .route")
        assert int(page.settings()["end"]) <= held - 3
        assert page.texts(".strip .provisional") == []

    def test_hold_keeps_the_newest_incidents_of_a_day(self, ailing, page):
        (collector, *_), since = ailing
        page.open(collector["api"], "incidents")
        live = page.column("#incidents", "Incident")
        page.click("#hold")
        page.text("#hold", "Held")
        assert int(page.settings()["end"]) > since
        assert set(live) <= set(page.column("#incidents", "Incident"))

    def test_a_week_has_the_headline_of_a_burst_whose_hour_is_held_up(self, ailing, page):
        (collector, *_), _ = ailing
        page.open(collector["api"], "path", src_site="north", dst_site="ops", range=7 * 86400)
        page.text("[aria-busy=false] .route")
        assert [text for text in page.texts(".finding") if re.match(r"carrier-. lost \d\d", text)]

    def test_rows_that_have_waited_long_keep_their_carrier(self, ailing, page):
        (collector, *_), since = ailing
        rows = get(collector["api"], f"paths?src_site=north&dst_site=ops&segment=wan&start={since}&end={since + 600}")
        assert rows["rows"] and all("carrier" in row for row in rows["rows"])
        page.open(collector["api"], "path", src_site="north", dst_site="ops", range=600)
        page.text("#history tbody")
        assert len(page.texts(".strip")) == 4

    def test_refreshes_and_lists_leave_the_focus_where_it_is(self, ailing, page):
        (collector, *_), _ = ailing
        page.open(collector["api"], "flows")
        page.type("#src_site", Keys.DOWN)
        page.text("#flows tbody", "north →")
        page.press(Keys.DOWN)
        page.text("#flows tbody .under", "ops →")
        assert page.has_focus("#src_site")

        page.open(collector["api"])
        page.text("#worst tbody")
        page.type("#matrix canvas", Keys.TAB)
        paths, period = page.texts("#worst tbody a"), page.text("#period")
        page.until("#period", lambda button: button.text[-12:] > period[-12:] or button.text[:10] > period[:10])
        assert page.has_focus("#worst tbody a") and page.texts("#worst tbody a") == paths

    def test_fleet_gives_each_cause_once_and_a_frozen_collector_shows_as_stale(self, ailing, page):
        (first, _, third), _ = ailing
        page.open(first["api"], "fleet")

        def troubles_after_the_takeover():
            """Until the others have caught up on c3's shards, their results really are late."""
            troubles = page.texts(".trouble")
            said = " ".join(troubles)
            return "south-e1" in said and "south-h2" in said and "north ⇄ south" not in said and troubles

        with frozen(third):
            page.text("#troubles", "Collector c3")
            collector, probe, clock = wait_for(troubles_after_the_takeover, 90)
            assert "cannot be reached from c1" in collector and "replace-collector c3" in collector
            assert "ops-h1 has been silent" in probe and "sojourn retire ops-h1" in probe
            assert "Bad clock at south" in clock and "south-h2" in clock
            assert page.column("#collectors", "Collector")[0] == "c3"
            names, states = page.column("#probes", "Probe"), page.column("#probes", "State")
            assert [name.split()[0] for name in names[:3]] == ["ops-h1", "south-e1", "south-h2"]
            assert states[1:4] == ["▲ bad clock", "▲ bad clock", "● ok"]
            page.keep_picture("troubles")

        with frozen(first):
            began = time.monotonic()
            page.text(".pulse", "Stale")
            assert time.monotonic() - began < 5
            page.click(".top a[href^='#/overview']")
            page.text("#worst .empty")
            assert "no samples" not in " ".join(page.texts(".empty, .tile")).lower()
        page.text(".pulse", "Live from c1")


@contextlib.contextmanager
def frozen(collector):
    os.kill(collector["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(collector["pid"], signal.SIGCONT)


@pytest.mark.parametrize("state, is_known", [("whole", True), ("not_yet", False), ("not_known", False)])
def test_a_quiet_figure_is_not_known_while_packets_could_hide_a_burst(start_cluster, page, state, is_known):
    cluster = start_cluster(NETWORK, collectors=1)
    play(cluster)
    figures = {"sent": 10_000, "lost": 4, "unknown": 0, "pending": 0, "unseen": 0, "loss": 0.0004, "coverage": 0}
    script = """
        const real = window.fetch;
        window.fetch = async (url, ...rest) => {
          const reply = await real(url, ...rest);
          if (!String(url).includes("matrix")) return reply;
          const matrix = await reply.json();
          matrix.coverage[0].state = "STATE";
          for (const cell of matrix.cells)
            for (const [column, value] of Object.entries(FIGURES)) cell[matrix.columns.indexOf(column)] = value;
          return Response.json(matrix);
        };""".replace(
        "FIGURES", json.dumps(figures)
    )
    script = script.replace("STATE", state)
    page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    page.open(cluster.collectors[0]["api"], range=10, end=START + 10)
    assert ("1 not known" not in page.text("main", "beyond chance, of 1")) == is_known


def test_a_retired_probe_is_not_counted_as_healthy(start_cluster, page):
    cluster = start_cluster(NETWORK, collectors=1)
    sojourn("retire", "ops-h1", "--dir", cluster.dir)
    page.driver.get(cluster.collectors[0]["api"])
    assert "0 of 2" in page.text("#probes", "not north-h1; 1 retired")


def test_fleet_shows_a_running_probes_warning(start_cluster, page):
    cluster = start_cluster(NETWORK, collectors=1)
    form = CaptureFormat()
    unreadable = ethernet(ip(Packet("10.1.0.7", "10.2.0.9", payload=bytes(100))), b"\x8a\xbc" + bytes(10))
    page.open(cluster.collectors[0]["api"], "fleet")
    with cluster.run("ops-h1", "--read", "-", stdin=subprocess.PIPE, bufsize=0).stdin as capture:
        capture.write(form.header())

        def troubles():
            capture.write(form.record(time.time_ns(), unreadable))
            return [text for text in page.texts(".trouble") if "Warning" in text]

        (warning,) = wait_for(troubles)
    assert "Warning from ops-h1" in warning and "frames with EtherType 0x8abc cannot be read" in warning


def test_the_report_link_leaves_the_window_to_the_collector(start_cluster, page):
    """A window up to the present has pending packets, so no line could be met."""
    cluster = start_cluster(NETWORK, collectors=1)
    play(cluster)
    page.driver.get(cluster.collectors[0]["api"])
    page.click(".top a[href*='report']")
    page.click("#reports tr:last-child a")
    page.text("body", "Breached: 1")
    assert page.driver.current_url.endswith("/report?last=86400&format=html")
