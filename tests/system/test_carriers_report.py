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


def test_traffic_that_goes_round_a_carrier_in_its_window_is_not_unseen(start_cluster):
    cases, blue = {"tunnel": CASES["tunnel"]}, window(20, 30, ', carrier = "Blue"')
    cluster = start_cluster(network_of(cases, f"sla = [{{max_loss_percent = 1}}]\nmaintenance = [{blue}]\n"), 1)
    traffic = Traffic(cases)
    for tick in range(1200):
        if 400 <= tick < 600:
            through_a_tunnel(traffic, tick / 20 + 0.005, lost=False)
        else:
            traffic.send("tunnel", tick / 20 + 0.005)
    traffic.play(cluster, 0, 60)
    line = line_of(cluster, "tunnel")
    assert (line["unseen_percent"], line["outcome"]) == (0, "met")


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
    assert whole["lost"] == 600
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
    assert {line["src_site"]: line["lost"] for line in lines} == {"a": 0, "b": 0, "c": 0, "d": 120}


def test_a_window_takes_no_outage_of_a_path_that_was_on_another_carrier(start_cluster):
    """Both are down for 30 s in Red's window. Red carries a packet a minute of a, and b until the window begins."""
    world, first = World({"a": "h1", "b": "h1", "z": "h1 h2"}), T0 // S
    for tick in range(3200):
        for site, on_red in {"a": tick % 240 == 100, "b": tick < 960}.items():
            world.send(T0 + tick * S // 4, site, "z", reach=1 if 2200 <= tick < 2320 else 2, via=on_red)
    world.chatter(T0 - S, T0 + 804 * S)
    start, end = (f"{datetime.fromtimestamp(first + at, timezone.utc):%FT%TZ}" for at in (245, 700))
    network = world.network() + f'\n[[maintenance]]\nstart = {start}\nend = {end}\ncarrier = "Red"\n'
    for probe, carrier in (("a-h1", "Blue"), ("b-h1", "Blue"), ("z-h1", "Blue"), ("z-h2", "Red")):
        network = network.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
    cluster = start_cluster(network, 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + 800 * S)
    lines = cluster.get("report", start=first, end=first + 800, dst_site="z")["lines"]
    assert [sum(line["lost"] for line in lines if line["src_site"] == site) for site in "ab"] == [120, 120]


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


def lost_outside_reds_window(start_cluster, stories, far="h1 h2"):
    """Red's window runs from 220 to 760, which are whole minutes. A story gives, for each second, the hand-off of z
    that a site's packets take, and how many of four are lost. None is a pause."""
    world, first = World(dict.fromkeys(stories, "h1") | {"z": far}), T0 // S
    for tick in range(3600):
        for site, story in stories.items():
            if told := story(tick / 4):
                via, lost = told
                world.send(T0 + tick * S // 4, site, "z", reach=1 if tick % 4 < lost else 2, via=via)
    world.chatter(T0 - S, T0 + 904 * S)
    start, end = (f"{datetime.fromtimestamp(first + at, timezone.utc):%FT%TZ}" for at in (220, 760))
    network = world.network() + f'\n[[maintenance]]\nstart = {start}\nend = {end}\ncarrier = "Red"\n'
    for probe in world.taps:
        carrier = {"z-h2": "Red", "z-h3": "Green"}.get(probe, "Blue")
        network = network.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
    cluster = start_cluster(network, 1)
    replay(cluster, world)
    final_rows(cluster, T0 + 890 * S, T0 + 900 * S)
    lines = cluster.get("report", start=first, end=first + 900, dst_site="z")["lines"]
    return {site: sum(line["lost"] for line in lines if line["src_site"] == site) for site in stories}


def test_a_window_takes_the_minutes_in_which_a_path_was_on_its_carrier(start_cluster):
    stories = {
        "leaves": lambda at: (at < 230, 4 if 20 <= at < 25 else 500 <= at < 600),
        "joins": lambda at: (at >= 300, 4 * (550 <= at < 580)),
        "visits": lambda at: (230 <= at < 700, 4 * (550 <= at < 580)),
        "both": lambda at: (at < 340, 4 * (290 <= at < 300 or 600 <= at < 630)),
    }
    assert lost_outside_reds_window(start_cluster, stories) == {"leaves": 120, "joins": 0, "visits": 0, "both": 120}


def test_strays_in_an_outage_do_not_change_whose_it_is(start_cluster):
    def story(on_red):
        return lambda at: (not on_red, 0) if at in (350, 410) else (on_red, 4 * (290 <= at < 700))

    lost = lost_outside_reds_window(start_cluster, {"blue": story(False), "red": story(True)})
    assert lost["blue"] >= 4 * 408 and lost["red"] == 0


def test_nor_do_strays_between_the_tries_of_senders_that_have_backed_off(start_cluster):
    def story(on_red):
        def at_time(at):
            if at in (350, 470):
                return not on_red, 0
            return None if 310 <= at < 700 and at % 100 != 30 else (on_red, 4 * (290 <= at < 700))

        return at_time

    lost = lost_outside_reds_window(start_cluster, {"blue": story(False), "red": story(True)})
    assert lost == {"blue": 4 * 20 + 4, "red": 0}


def test_nor_does_a_small_flow_that_gets_round_the_outage(start_cluster):
    def story(on_red):
        return lambda at: (not on_red, 0) if 290 <= at < 700 and at % 15 < 1 else (on_red, 4 * (290 <= at < 700))

    lost = lost_outside_reds_window(start_cluster, {"blue": story(False), "red": story(True)})
    assert lost == {"blue": 4 * (410 - 27), "red": 0}


def flapping(down_for):
    """A path fails over from Red at 300, and is then down for that much of each minute."""
    return lambda at: (at < 300, 4 * (290 <= at < 300 or 300 <= at < 760 and at % 60 < down_for))


def test_a_window_takes_no_flapping_of_the_carrier_that_a_path_failed_over_to(start_cluster):
    def on_red_with_strays(at):
        return at < 300 or at % 60 != 55, 4 * (300 <= at < 760 and at % 60 < 50)

    stories = {"flaps": flapping(10), "worse": flapping(50), "red": on_red_with_strays}
    lost = lost_outside_reds_window(start_cluster, stories)
    assert lost["red"] == 0
    # The first two minutes on Blue still go by those before them.
    assert lost["flaps"] >= 5 * 40 and lost["worse"] >= 5 * 200


def test_a_thin_path_changes_its_way_in_a_window_with_a_few_packets_a_minute(start_cluster):
    def story(to_red):
        return lambda at: at % 15 == 10 and ((at >= 300) == to_red, 4 * (270 <= at < 300 or 600 <= at < 660))

    assert lost_outside_reds_window(start_cluster, {"joins": story(True), "leaves": story(False)}) == {
        "joins": 2,
        "leaves": 4,
    }


def test_a_window_takes_no_outage_on_the_other_carrier_of_a_site_that_lacks_the_senders(start_cluster):
    stories = {"red": lambda at: (0, 4 * (550 <= at < 580)), "green": lambda at: (1, 4 * (550 <= at < 580))}
    assert lost_outside_reds_window(start_cluster, stories, far="h2 h3") == {"red": 0, "green": 120}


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
