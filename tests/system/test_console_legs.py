"""The console on a path with hubs."""

from browser import Page, chromium
from test_console import demo

SCENARIO = """
seconds = 10_000
sites = {count = 4, edges = 0}
via = [{hubs = ["south", "east"]}]
path = [{src = "north", dst = "ops", leg = 2, carrier = 1, loss_share = 0.3}]
stream = [{per_second = 2000, flows = 20}]
"""


def test_a_paths_legs_are_drawn_in_order_with_the_guilty_one_marked(tmp_path):
    (tmp_path / "hubs.toml").write_text(SCENARIO)
    with demo(tmp_path / "demo", "--scenario", tmp_path / "hubs.toml") as (collector, *_), chromium() as driver:
        page = Page(driver)
        page.open(collector["api"], "path", src_site="north", dst_site="ops")
        assert "carrier-a lost" in page.text(".finding", "entering at south-h1")
        lines = page.text(".legs", "lost the most").splitlines()
        assert [line for line in lines if "→" in line or line.startswith("Through")] == [
            "north → south",
            "Through south",
            "south → east · lost the most",
            "Through east",
            "east → ops",
        ]
        page.keep_picture("legs")
        assert page.errors() == []


def test_a_leg_whose_newest_seconds_wait_still_explains_the_loss(tmp_path):
    (tmp_path / "hubs.toml").write_text(SCENARIO)
    with demo(tmp_path / "demo", "--scenario", tmp_path / "hubs.toml") as (collector, *_), chromium() as driver:
        page = Page(driver)
        page.open(collector["api"], "path", src_site="north", dst_site="ops", range=60)
        driver.execute_script(
            """const real = window.fetch;
            window.fetch = async (url, ...rest) => {
                const reply = await real(url, ...rest);
                if (!url.includes("/paths") || url.includes("step=all")) return reply;
                const answer = await reply.json();
                const isLeg = (row) => row.segment === "leg" && row.src_site === "north";
                const lossy = answer.rows.filter((row) => isLeg(row) && row.lost > 0).map((row) => row.time);
                window.heldFrom = Math.min(window.heldFrom ?? Infinity, ...lossy.map((time) => time + 4));
                if (Math.max(...lossy) > heldFrom + 7) document.body.dataset.behind = true;
                answer.rows = answer.rows.filter((row) => !isLeg(row) || row.time < heldFrom);
                return new Response(JSON.stringify(answer), reply);
            };"""
        )
        page.text("body[data-behind]")
        (finding,) = page.texts(".finding:not(.aside)")
        assert finding.startswith("carrier-a lost") and "entering at south-h1" in finding
