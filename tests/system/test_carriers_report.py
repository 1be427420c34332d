"""A carrier's report where one path's trouble, or a change of the network file, could be taken for another's."""

import subprocess
from datetime import datetime, timezone

import pytest
from harness import SOJOURN, wait_for
from known_traffic import START
from players import final_rows, replay
from taps import S, T0, World
from test_report import CASES, MINUTE, Traffic, apply, line_of, network_of, through_a_tunnel, window


def test_end_to_end_leaves_out_the_window_of_a_carrier_that_it_crosses(start_cluster):
    cases = {name: CASES[name] for name in ("tunnel", "plain")}
    blue = window(20, 30, ', carrier = "Blue"')
    cluster = start_cluster(network_of(cases, f"sla = [{{max_loss_percent = 1}}]\nmaintenance = [{blue}]\n"), 1)
    traffic = Traffic(cases)
    for tick in range(1200):
        for case in cases:
            traffic.send(case, tick / 20 + 0.005, lost=400 <= tick < 600)
    traffic.play(cluster, 0, 60)
    lost = {case: line_of(cluster, case, {**MINUTE, "segment": "end_to_end"})["lost"] for case in cases}
    assert lost == {"tunnel": 0, "plain": 200}


def line_with_a_tunnel_in_blues_window(start_cluster, near, far):
    cases = {"tunnel": {"a": {"e1": None} | near, "b": {"e1": None, "h1": "Blue"} | far}}
    blue = window(20, 30, ', carrier = "Blue"')
    cluster = start_cluster(network_of(cases, f"sla = [{{max_loss_percent = 1}}]\nmaintenance = [{blue}]\n"), 1)
    traffic = Traffic(cases)
    for tick in range(1200):
        if 400 <= tick < 600:
            through_a_tunnel(traffic, tick / 20 + 0.005, lost=False)
        else:
            traffic.send("tunnel", tick / 20 + 0.005)
    traffic.play(cluster, 0, 60)
    lines = cluster.get("report", src_site="tunnel-a", **MINUTE)["lines"]
    return next(line for line in lines if line["sent"])


@pytest.mark.parametrize("near, far", [("Blue", {}), ("Red", {}), ("Red", {"h2": "Green"})])
def test_traffic_that_goes_round_a_carrier_in_its_window_is_not_unseen(start_cluster, near, far):
    line = line_with_a_tunnel_in_blues_window(start_cluster, {"h1": near}, far)
    assert (line["unseen_percent"], line["outcome"]) == (0, "met")


def test_it_only_widens_the_range_if_it_may_have_left_by_another_circuit(start_cluster):
    line = line_with_a_tunnel_in_blues_window(start_cluster, {"h1": "Blue", "h2": "Green"}, {"h2": "Green"})
    assert (line["lost"], line["loss_low_percent"], line["outcome"]) == (0, 0, "inconclusive")
    assert line["loss_high_percent"] == pytest.approx(100 * 200 / 1200)


@pytest.fixture
def watched(start_cluster):
    cases = {name: CASES["dead"] for name in ("kept", "gone")}
    head = 'watch = [{name = "w", dst_port = 7002}]\nsla = [{max_loss_percent = 5}%s]\n'
    cluster = start_cluster(network_of(cases, head % ', {watch = "w", src_site = "gone-a", max_loss_percent = 1}'), 1)
    traffic = Traffic(cases)
    for tick in range(1200):
        traffic.send("kept", tick / 20 + 0.005)
        traffic.send("gone", tick / 20 + 0.005, lost=tick % 100 == 50, port=7001 if tick % 10 else 7002)
    traffic.play(cluster, 0, 60)
    return cluster, network_of({"kept": CASES["dead"]}, head % "")


def test_a_removed_site_keeps_its_watchs_line(watched):
    cluster, without = watched
    before = cluster.get("report", carrier="Blue", **MINUTE)
    assert before["total"]["outcome"] == "breached"
    apply(cluster, without)
    wait_for(lambda: "gone-a" not in [site["name"] for site in cluster.get("network")["sites"]])
    before["network_version"] += 1
    assert cluster.get("report", carrier="Blue", **MINUTE) == before


def test_a_follower_is_told_that_its_site_was_renamed_and_syncs_its_rows_before_its_cursor(watched, tmp_path):
    cluster, without = watched
    apply(cluster, without.replace('"kept-a"', '"renamed"'))
    wait_for(lambda: "renamed" in str(cluster.get("network")))
    command = [SOJOURN, "paths", "--dir", cluster.dir, "--src-site", "kept-a", "--start", START, "--limit", 1]
    command += ["--follow", "--cursor-file", tmp_path / "place"]
    trace = ["strace", "-f", "-o", tmp_path / "calls", "-e", "trace=fdatasync,rename"]
    with open(tmp_path / "rows", "w") as rows:
        done = subprocess.run([*map(str, trace + command)], stdout=rows, stderr=subprocess.PIPE, text=True, timeout=60)
    assert done.returncode == 0 and 'site "kept-a" was named "renamed"' in done.stderr
    assert "fdatasync(1)" in (tmp_path / "calls").read_text().split("rename(")[0]


def test_an_outage_on_a_path_from_blue_to_red_is_not_blues_alone(start_cluster):
    world, first = World({"a": "h1", "b": "h1 h2"}), T0 // S
    for tick in range(1500):
        world.send(T0 + tick * S // 5, "a", "b", reach=1 if 500 <= tick < 750 else 2, via=1)
    world.chatter(T0 - S, T0 + 304 * S)
    network = world.network() + "\n[[sla]]\nmax_loss_percent = 1\n"
    for probe, carrier in (("a-h1", "Blue"), ("b-h1", "Blue"), ("b-h2", "Red")):
        network = network.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
    cluster = start_cluster(network, 1)
    replay(cluster, world)
    final_rows(cluster, T0 + 290 * S, T0 + 300 * S)
    blue = cluster.get("report", start=first + 100, end=first + 150, carrier="Blue", src_site="a")
    assert (blue["lines"], blue["outage_minutes"]) == ([], 0)

    start, end = (f"{datetime.fromtimestamp(first + at, timezone.utc):%FT%TZ}" for at in (90, 160))
    apply(cluster, f'{network}[[maintenance]]\nstart = {start}\nend = {end}\ncarrier = "Red"\n')
    whole = {"start": first, "end": first + 300, "src_site": "a"}
    (line,) = wait_for(lambda: (report := cluster.get("report", **whole))["maintenance"] and report["lines"])
    assert (line["other_carriers"], line["sent"], line["lost"]) == (["Blue", "Red"], 1150, 0)


def test_one_late_packet_on_red_neither_excuses_nor_shares_an_outage_on_blue(start_cluster):
    world, first = World({"a": "h1", "b": "h1 h2"}), T0 // S
    for second in range(2400):
        world.send(T0 + second * S, "a", "b", reach=1 if 300 <= second < 900 else 2, via=second == 2300)
    world.chatter(T0 - S, T0 + 2404 * S, S // 2)
    start, end = (f"{datetime.fromtimestamp(first + at, timezone.utc):%FT%TZ}" for at in (290, 910))
    network = world.network() + f'\n[[maintenance]]\nstart = {start}\nend = {end}\ncarrier = "Red"\n'
    for probe, carrier in (("a-h1", "Blue"), ("b-h1", "Blue"), ("b-h2", "Red")):
        network = network.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
    cluster = start_cluster(network, 1)
    replay(cluster, world)
    final_rows(cluster, T0 + 2390 * S, T0 + 2400 * S)
    (whole,) = cluster.get("report", start=first, end=first + 2400, src_site="a")["lines"]
    assert (whole["lost"], whole["doubtful_lost"]) == (0, 600) and whole["loss_high_percent"] >= 25
    (dead,) = cluster.get("report", start=first + 550, end=first + 650, src_site="a")["lines"]
    assert (dead["carrier"], dead["lost"]) == ("Blue", 100)


def test_a_window_takes_the_paths_that_ended_on_its_carrier_whatever_came_after(start_cluster):
    """All are down for 30 s in Red's window. Blue carries a stray of a, and b once it is back. c begins at an edge, and
    so does d, which never took Red."""
    world, first = World({"a": "h1", "b": "h1", "c": "e1", "d": "e1", "z": "h1 h2"}), T0 // S
    for tick in range(1600):
        on_blue = {"a": tick == 920, "b": 520 <= tick < 800, "c": False, "d": True}
        for site in "abcd":
            world.send(T0 + tick * S // 4, site, "z", reach=1 if 400 <= tick < 520 else 2, via=not on_blue[site])
    world.chatter(T0 - S, T0 + 404 * S)
    start, end = (f"{datetime.fromtimestamp(first + at, timezone.utc):%FT%TZ}" for at in (90, 210))
    network = world.network() + f'\n[[maintenance]]\nstart = {start}\nend = {end}\ncarrier = "Red"\n'
    for probe, carrier in (("a-h1", "Blue"), ("b-h1", "Blue"), ("z-h1", "Blue"), ("z-h2", "Red")):
        network = network.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
    cluster = start_cluster(network, 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + 400 * S)
    lines = cluster.get("report", start=first, end=first + 400, dst_site="z")["lines"]
    assert {line["src_site"]: (line["lost"], line["doubtful_lost"]) for line in lines} == {
        "a": (0, 120),
        "b": (0, 120),
        "c": (0, 0),
        "d": (120, 0),
    }


def test_a_healthy_path_that_works_in_bursts_is_never_breached_and_has_no_incident(start_cluster):
    world, period = World({"a": "h1", "b": "h1"}, one_in=16), {"start": T0 // S, "end": T0 // S + 200}
    world.extra_settings = "[[sla]]\nmax_loss_percent = 5\nmin_availability_percent = 99\n"
    for n in range(20_000):
        world.send(T0 + n // 4000 * 40 * S + n % 4000 * 7 * S // 1000, "a", "b")
    world.chatter(T0 - S, T0 + 204 * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + 200 * S)
    (line,) = cluster.get("report", **period, src_site="a")["lines"]
    assert (line["loss_outcome"], line["unavailable_seconds"]) == ("met", 0) and line["outcome"] != "breached"
    assert cluster.get("incidents", **period)["incidents"] == []


def test_reds_window_leaves_blues_total_met_on_a_path_that_they_share(start_cluster):
    world, first = World({"a": "h1", "b": "h1", "c": "h1"}), T0 // S
    for tick in range(1200):
        world.send(T0 + tick * S // 10, "a", "b")
        world.send(T0 + tick * S // 10, "a", "c", reach=1 if 500 <= tick < 700 else 2)
    world.chatter(T0 - S, T0 + 124 * S)
    start, end = (f"{datetime.fromtimestamp(first + at, timezone.utc):%FT%TZ}" for at in (45, 75))
    network = world.network() + f'\n[[maintenance]]\nstart = {start}\nend = {end}\ncarrier = "Red"\n'
    for probe, carrier in {"a-h1": "Blue", "b-h1": "Blue", "c-h1": "Red"}.items():
        network = network.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
    cluster = start_cluster(network + "\n[[sla]]\nmax_loss_percent = 1\n", 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + 120 * S)
    report = cluster.get("report", start=first, end=first + 120, src_site="a", carrier="Blue")
    assert (report["total"]["outcome"], report["total"]["delivered"]) == ("met", 1200)


def test_a_total_awaits_a_tunnel_whose_edges_are_both_late(start_cluster, tmp_path):
    world, late = World({"a": "e1 h1", "b": "h1", "c": "e1 h1", "d": "h1"}), ["a-e1", "c-e1"]
    for tick in range(200):
        time, packet = T0 + tick * S // 10, world.packet("a", "c")
        world.send(time, "b", "d")
        for delay, name in enumerate(late):
            world.taps[name].hear(time + delay * S // 50, world.taps[name].wire(packet))
    world.chatter(T0 - S, T0 + 30 * S)
    world.extra_settings = "[[sla]]\nmax_loss_percent = 3\n"
    cluster = start_cluster(world.network().replace('"handoff"', '"handoff"\ncarrier = "Blue"'), 1)
    world.write(tmp_path)

    def total_after(names, final_lines):
        def total():
            report = cluster.get("report", start=T0 // S + 5, end=T0 // S + 15, carrier="Blue")
            return sum(line["state"] == "final" for line in report["lines"]) >= final_lines and report["total"]

        for probe in [cluster.run(name, "--read", tmp_path / f"{name}.pcap") for name in names]:
            probe.wait(60)
        return wait_for(total, 10)

    early = total_after(world.taps.keys() - late, 1)
    assert early["state"] == "provisional"
    assert total_after(late, 2)["outcome"] == "inconclusive"
    wait_for(lambda: total_after([], 2)["state"] == "final")
