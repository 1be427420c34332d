"""Each kind of probe dies while the network loses packets. No screen, command or report may then call it healthy.

Every step loses packets from the moment at which the probe dies, so any quiet figure for that period is a wrong one.
"""

import re
import time
from dataclasses import replace

import pytest
from browser import Page, chromium
from harness import sojourn, wait_for
from players import stream_all
from taps import MS, S, World

WAY = ("north-e1", "north-h1", "hub-h1", "hub-h2", "ops-h1", "ops-e1")
CARRIERS = {"north-h1": "Red", "hub-h1": "Red", "hub-h2": "Blue", "ops-h1": "Blue"}
DELAYS = (0, MS // 10, 10 * MS, MS, 15 * MS, MS // 10)
SEGMENTS = ("egress", "wan", "ingress", "end_to_end", "leg", "transit")
PATH = {"src_site": "north", "dst_site": "ops"}
EVERY_STEP, ONE_STEP = 7001, 7002
HEALTHY, FAULTY = 8, 10
QUIET = re.compile(r"(?<![\d.])0%(?! of| to)")


def story(start, victim):
    """One flow loses on every step. Another loses only beside the victim, where nothing else could show it."""
    world = World({"north": "e1 h1", "hub": "h1 h2", "ops": "e1 h1"}, wait_ms=500)
    for name, carrier in CARRIERS.items():
        world.taps[name].clock += f'\ncarrier = "{carrier}"'
    world.extra_settings = "[[sla]]\nmax_loss_percent = 1\nmax_p99_delay_ms = 100\n"
    beside_the_victim = min(WAY.index(victim) + 1, len(WAY) - 1)
    for tick in range(50 * (HEALTHY + FAULTY)):
        reaches = {EVERY_STEP: tick % 10, ONE_STEP: beside_the_victim * (tick % 10 == 0)}
        for port, reach in reaches.items():
            now, packet = start * S + tick * 20 * MS + port, world.packet("north", "ops", src_port=7000, dst_port=port)
            for hop, name in enumerate(WAY[: reach if reach and tick >= 50 * HEALTHY else None]):
                now += DELAYS[hop]
                world.taps[name].hear(now, world.taps[name].wire(replace(packet, ttl=63 - (hop + 1) // 2)))
    world.chatter((start - 3) * S, (start + 600) * S, gap=100 * MS)
    return world


def network_of(world):
    text = world.network().replace("prefixes", "link_mbps = 1000\nprefixes")
    return text.replace('name = "north"', 'name = "north"\nvia = ["hub"]')


def summed_figures(page, api, start, end):
    """What each screen says of the loss in the whole period."""
    period = {"range": end - start, "end": end}
    flow = {"src": "10.1.0.9", "dst": "10.3.0.9", "proto": 17, "src_port": 7000, "dst_port": EVERY_STEP}
    screens = [("flows", {"port": ONE_STEP}, "#flows .loss, #flows .empty")]
    screens.append(("flow", PATH | flow, "#segments .loss, #segments .empty"))
    for segment in SEGMENTS:
        screens.append(("overview", {"segment": segment}, "#worst .loss, #worst .empty, #loss b"))
        screens.append(("flows", {"segment": segment, "port": EVERY_STEP}, "#flows .loss, #flows .empty"))
        screens.append(("path", PATH | {"segment": segment}, ".entry .loss, #classes .loss"))
    said = {}
    for view, settings, figures in screens:
        page.open(api, view, **settings, **period)
        texts = wait_for(lambda: (shown := page.texts(figures)) and "Loading…" not in shown and shown)
        said[view, str(settings)] = texts
    return said


def assert_nothing_is_quiet(cluster, page, start, end):
    for screen, texts in summed_figures(page, cluster.collectors[0]["api"], start, end).items():
        assert not any(QUIET.match(text) or re.match("no samples|No sampled", text) for text in texts), (screen, texts)
    window = ["--dir", cluster.dir, "--start", start, "--end", end, "--step", "all"]
    for command in ["paths"], ["flows", "--port", EVERY_STEP, "--order", "loss"]:
        assert " 0.000%" not in sojourn(*command, *window, check=False).stdout
    for carrier in "Red", "Blue":
        report = cluster.get("report", carrier=carrier, **PATH, start=start, end=end)
        for line in [*report["lines"], report["total"]]:
            assert line["loss_percent"] != 0 and line["loss_high_percent"] > 3, line  # Each leg lost that much.
            assert "met" not in (line["outcome"], line["loss_outcome"]), line


@pytest.mark.parametrize("victim", WAY)
def test_no_figure_is_quiet_while_a_probe_is_dead_or_after_it_is_retired(start_cluster, victim):
    with chromium() as driver:
        page, cluster = Page(driver), start_cluster(network_of(story(0, victim)), 1)
        start = int(time.time()) + 4
        death, end = start + HEALTHY, start + HEALTHY + FAULTY
        streams = stream_all(cluster, story(start, victim))
        # Its last reports must reach no further than the healthy seconds.
        time.sleep(death - 0.2 - time.time())
        streams[victim].process.kill()
        time.sleep(end + 4 - time.time())
        wait_for(lambda: cluster.get("status")["holdups"])

        assert_nothing_is_quiet(cluster, page, start + 2, end)
        assert_nothing_is_quiet(cluster, page, death + 2, end)
        page.open(cluster.collectors[0]["api"], "flows", port=ONE_STEP, range=end - start - 2, end=end)
        # A segment that does not need the victim may still show the loss.
        page.text("#flows tbody", "6.25%" if victim in WAY[1:4] else f"waiting for {victim}")
        if victim in ("north-h1", "hub-h2"):
            total = cluster.get("report", carrier=CARRIERS[victim], **PATH, start=start + 2, end=end)["total"]
            assert (total["loss_percent"], total["loss_low_percent"], total["loss_high_percent"]) == (None, 0, 100)
            assert total["coverage_percent"] < 45 and total["availability_percent"] is None
            assert f"waiting for {victim}" in total["not_covered"]

        sojourn("retire", victim, "--dir", cluster.dir)
        wait_for(lambda: (cluster.get("status")["oldest_unfinished"] or end) >= end)
        assert_nothing_is_quiet(cluster, page, start + 2, end)
        # The time before it died is as healthy as it was.
        healthy = summed_figures(page, cluster.collectors[0]["api"], start + 1, start + 4)
        assert all(QUIET.match(text) for texts in healthy.values() for text in texts), healthy
