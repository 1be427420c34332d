"""A path through a third site is no one carrier's, and multicast is named as not measured."""

import time
from dataclasses import replace

import pytest
from harness import sojourn, wait_for
from players import analyze, final_rows, replay, stream_all
from taps import MS, S, T0, World


class Hub(World):
    """North reaches ops over Red and the hub, and straight over Green. Ops has some other circuit from Red too."""

    def __init__(self, second_leg):
        super().__init__({"north": "h1 h2", "hub": "h1 h2", "ops": "h1 h2 h3"})
        self.carriers = {"north-h2": "Green", "ops-h2": "Green", "hub-h2": second_leg, "ops-h1": second_leg}

    def network(self):
        text = super().network().replace("prefixes", "link_mbps = 1000\nprefixes") + "[[sla]]\nmax_loss_percent = 1\n"
        for probe in self.taps:
            text = text.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{self.carriers.get(probe, "Red")}"')
        return text

    def run(self, start, taps_passed, first_tick=0):
        """For 140 ticks of 0.1 s. From the 100th on, the packets by the hub pass only so many of their four taps."""
        for tick in range(140):
            now, packet = start + tick * 100 * MS, self.packet("north", "ops", src_port=7000)
            way = ("north-h1", "hub-h1", "hub-h2", "ops-h1")[: 4 if tick < 100 else taps_passed(tick)]
            for hop, name in enumerate(way if tick >= first_tick else ()):
                self.taps[name].hear(now + hop * 5 * MS, self.taps[name].wire(replace(packet, ttl=63 - hop)))
            self.send(now + MS, "north", "ops", via=1)
            self.send(now + 2 * MS, "north", "hub")
        self.chatter(start - S, start + 18 * S)
        return self


def carriers_in(rows, since):
    wan = [row for row in rows if row["segment"] == "wan" and row["sent"] and row["time"] >= since // S]
    return {(row["dst_site"], row["carrier"], *row.get("other_carriers", ())) for row in wan}


def test_an_outage_of_the_second_leg_is_not_the_first_carriers_alone(tmp_path):
    rows = analyze(Hub("Blue").run(T0, lambda _: 3), tmp_path)
    assert carriers_in(rows, T0) == {("ops", "Red", "Blue"), ("ops", "Green"), ("hub", "Red")}
    assert sum(row["lost"] for row in rows if row["segment"] == "wan" and not row["flow"]) == 40


def test_loss_inside_a_hub_is_not_billed_to_the_carrier_of_both_legs(start_cluster):
    world = Hub("Red")
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 3) * S
    for stream in stream_all(cluster, world.run(start, losing_half_in_the_hub)).values():
        stream.finish()
    rows = final_rows(cluster, start + 10 * S, start + 13 * S)
    assert carriers_in(rows, start) == {("ops", "Red", "site hub"), ("ops", "Green"), ("hub", "Red")}
    assert sum(row["lost"] for row in rows if row["segment"] == "wan" and not row["flow"]) == 20
    report = cluster.get("report", start=start // S + 10, end=start // S + 14, carrier="Red")
    assert [line["dst_site"] for line in report["lines"]] == ["hub"]
    assert (report["total"]["outcome"], report["shared_paths"], report["incidents"]) == ("inconclusive", 1, [])


def losing_half_in_the_hub(tick):
    return 4 if tick % 2 else 2


def test_loss_in_the_first_seconds_through_a_hub_is_not_the_first_carriers(start_cluster):
    world = Hub("Red")
    world.wait_ms = 4000
    cluster = start_cluster(world.network())
    start = (time.time_ns() // S + 3) * S
    world.chatter(start + 18 * S, start + 20 * S)
    for stream in stream_all(cluster, world.run(start, losing_half_in_the_hub, first_tick=100)).values():
        stream.finish()
    rows = final_rows(cluster, start + 10 * S, start + 13 * S)
    assert carriers_in([row for row in rows if row["lost"]], start) == {("ops", "Red", "site hub")}


@pytest.mark.parametrize("trouble, quiet_after", [("loss", 0), ("delay", 0), ("any delay", 0), ("loss", 300)])
def test_trouble_in_a_backlog_that_heard_of_no_hub_is_not_the_first_carriers(
    start_cluster, tmp_path, trouble, quiet_after
):
    world = Hub("Red").run(T0, losing_half_in_the_hub if trouble == "loss" else lambda _: 4)
    world.chatter(T0 + 18 * S, T0 + (18 + quiet_after) * S)
    limit = "max_p99_delay_ms = 10\n" if trouble == "delay" else ""
    cluster = start_cluster(world.network() + limit)
    world.write(tmp_path)
    # North has sent all before the hub is first heard.
    for sites in ("north",), ("hub", "ops"):
        names = [tap.name for tap in world.taps.values() if tap.site in sites]
        for probe in [cluster.run(name, "--read", tmp_path / f"{name}.pcap") for name in names]:
            assert probe.wait(60) == 0
    final_rows(cluster, T0, T0 + 14 * S)
    report = cluster.get("report", start=T0 // S, end=T0 // S + 14, carrier="Red", dst_site="ops")
    outcome = "no_threshold" if trouble == "any delay" else "inconclusive"
    assert (report["lines"], report["shared_paths"], report["total"]["outcome"]) == ([], 1, outcome)


def test_the_two_ends_alone_cannot_show_that_a_path_passes_a_hub():
    direct = Hub("Red")
    for name in "hub-h1", "hub-h2":
        direct.taps[name].wire = lambda _: []

    def ends_of(world):
        return [tap.pcap() for tap in world.run(T0, losing_half_in_the_hub).taps.values() if tap.site != "hub"]

    assert ends_of(direct) == ends_of(Hub("Red"))


def with_multicast(group):
    world = World({"a": "h1", "b": "h1"})
    for tick in range(50):
        world.send(T0 + tick * 100 * MS, "a", "b")
        world.send(T0 + tick * 100 * MS, "a", "b", replace(world.packet("a", "b", ":" in group), dst=group))
    world.chatter(T0 - S, T0 + 9 * S)
    return world


def test_analyze_warns_of_multicast_that_can_leave_its_site(tmp_path):
    for group, is_routed in {"239.1.1.1": True, "ff3e::9": True, "224.0.0.251": False, "ff02::fb": False}.items():
        said = sojourn("analyze", *with_multicast(group).write(tmp_path)).stderr
        assert (f"multicast passes here, as to {group}" in said) == is_routed


def test_a_cluster_names_multicast_wherever_it_would_be_missed(start_cluster):
    world, period = with_multicast("239.1.1.1"), {"start": T0 // S, "end": T0 // S + 5}
    cluster = start_cluster(world.network(), 1)
    assert cluster.get("report", **period)["unmeasured"] == []
    replay(cluster, world)
    wait_for(lambda: "multicast" in str(cluster.get("status")["probes"]))
    assert cluster.get("report", **period)["unmeasured"] == ["multicast"]
    assert "multicast, which is not measured" in cluster.get("flows", dst="239.1.1.1", **period)["unavailable"]
    cluster.config.write_text(world.network() + '[[watch]]\nname = "feed"\ndst = "239.1.1.0/24"\n')
    assert "239.1.1.0/24 is multicast" in sojourn("check", cluster.config).stdout
