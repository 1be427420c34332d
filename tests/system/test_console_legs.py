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
