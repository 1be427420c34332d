"""A path through a declared hub has a row for each leg and transit, and each carrier answers for its own."""

import re
import time
import urllib.request
from collections import Counter
from dataclasses import replace

import pytest
from harness import wait_for
from players import analyze, final_rows, replay, stream_all
from taps import MS, S, T0, World

WAY = ("north-h1", "hub-h1", "hub-h2", "ops-h1")
DELAYS = (0, 10 * MS, MS, 15 * MS)
STEPS = {1: ("leg", "north-h1"), 2: ("transit", "hub-h1"), 3: ("leg", "hub-h2")}
LOST = re.compile(
    r'^sojourn_path_lost_packets_total\{src_site="north".*"(leg|transit)",carrier="(\w*)"(?:,hub="(\w+)")?} (\d+)', re.M
)


class Hub(World):
    """North reaches ops over Red, the hub and Blue."""

    def __init__(self):
        super().__init__({"north": "h1", "hub": "h1 h2", "ops": "h1"})

    def network(self):
        text = super().network().replace("prefixes", "link_mbps = 1000\nprefixes") + "[[sla]]\nmax_loss_percent = 1\n"
        for probe, carrier in zip(WAY, ("Red", "Red", "Blue", "Blue")):
            text = text.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
        return text.replace('name = "north"', 'name = "north"\nvia = ["hub"]')

    def run(self, start, lossy_step, seconds=14):
        """50 packets a second. In the last 4 s, the step loses one in four."""
        for tick in range(50 * seconds):
            now, packet = start + tick * 20 * MS, self.packet("north", "ops", src_port=7000)
            is_lost = tick >= 50 * (seconds - 4) and tick % 4 == 0
            for hop, name in enumerate(WAY[: lossy_step if is_lost else None]):
                now += DELAYS[hop]
                self.taps[name].hear(now, self.taps[name].wire(replace(packet, ttl=63 - hop // 2)))
        self.chatter(start - S, start + (seconds + 5) * S)
        return self


def losses_in(rows):
    lost = Counter()
    for row in rows:
        if not row["flow"] and row["lost"] and row["segment"] in ("leg", "transit"):
            lost[row["segment"], row["from"]] += row["lost"]
    return lost


@pytest.mark.parametrize("step, guilty", [(1, "Red"), (2, None), (3, "Blue")])
def test_loss_is_laid_to_its_own_step_in_rows_reports_and_incidents(start_cluster, tmp_path, step, guilty):
    world = Hub().run(T0, step)
    assert losses_in(analyze(world, tmp_path)) == {STEPS[step]: 50}
    cluster = start_cluster(world.network())
    replay(cluster, world)
    period = {"start": T0 // S, "end": T0 // S + 15}
    assert losses_in(final_rows(cluster, T0, T0 + 15 * S)) == {STEPS[step]: 50}

    for carrier, delay_ms in ("Red", 10), ("Blue", 15):
        report = cluster.get("report", carrier=carrier, **period)
        (line,) = report["lines"]
        assert (line["src_site"], line["dst_site"], round(line["mean_delay_ms"])) == ("north", "ops", delay_ms)
        assert (line["outcome"], len(report["incidents"])) == (("breached", 1) if carrier == guilty else ("met", 0))
    (incident,) = cluster.get("incidents", **period)["incidents"]
    assert (incident["segment"], incident["carrier"]) == (STEPS[step][0], guilty)
    place = {
        1: "from north to hub (a leg of north to ops), on Red",
        2: "on the way through hub",
        3: "from hub to ops (a leg of north to ops), on Blue",
    }[step]
    assert incident["summary"].endswith(place)


def test_a_dead_probe_at_the_hub_delays_only_legs_and_transits(start_cluster, tmp_path):
    world = Hub()
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 3) * S
    world.run(start, 3, seconds=4).write(tmp_path)
    del world.taps["hub-h2"]
    for stream in stream_all(cluster, world).values():
        stream.finish()

    def states(segment):
        rows = cluster.get("paths", start=start // S, end=start // S + 4, src_site="north", segment=segment)["rows"]
        return {(row["state"], *row["waiting_for"]) for row in rows if row["dst_site"] == "ops"}

    wait_for(lambda: states("end_to_end") == {("final",)})
    wait_for(lambda: states("leg") == {("provisional", "hub-h2")})
    assert cluster.run("hub-h2", "--read", tmp_path / "hub-h2.pcap").wait(60) == 0
    assert losses_in(final_rows(cluster, start, start + 5 * S)) == {STEPS[3]: 50}


class Miswired(Hub):
    """The file puts the two ends of Blue on different circuits."""

    def __init__(self):
        World.__init__(self, {"north": "h1 h2", "hub": "h1 h2", "ops": "h1 h2"})

    def network(self):
        text = super().network()
        for circuit, ends in enumerate([("north-h1", "hub-h1"), ("hub-h2", "ops-h2"), ("north-h2", "ops-h1")]):
            for probe in ends:
                text = text.replace(f'name = "{probe}"', f'name = "{probe}"\ncircuit = "c{circuit}"')
        return text


def test_metrics_go_by_leg_and_the_status_names_a_leg_that_contradicts_the_file(start_cluster):
    world = Miswired()
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 3) * S
    for stream in stream_all(cluster, world.run(start, 1, seconds=4)).values():
        stream.finish()

    def lost():
        series = Counter()
        for collector in cluster.collectors:
            with urllib.request.urlopen(collector["api"] + "/metrics", timeout=30) as reply:
                for segment, carrier, hub, count in LOST.findall(reply.read().decode()):
                    series[segment, carrier, hub] += int(count)
        return dict(series)

    wait_for(lambda: "leave by hub-h2 arrive by ops-h1" in " ".join(cluster.get("status")["problems"]))
    wait_for(lambda: lost() == {("leg", "Red", ""): 50, ("transit", "", "hub"): 0, ("leg", "Blue", "hub"): 0})
