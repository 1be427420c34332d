"""What is left of mended bugs in reports, exports, streams and the console. journal/bugs has an entry for each."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from browser import Page, chromium
from harness import SOJOURN, sojourn, wait_for
from known_traffic import START
from players import final_rows, replay, stream_all
from taps import MS, S, World
from test_api import decode_ipfix
from test_disabled_units import passes
from test_report import CASES, Traffic, network_of, through_a_tunnel


def test_roles_2_an_outage_counts_only_what_a_thin_path_sent_in_its_time():
    assert passes("reports_test", "Roles2")


def test_b65_a_blind_spell_after_a_paths_last_burst_is_listed_before_its_next():
    assert passes("reports_test", "B65")


def test_outlets_2_a_path_that_leaves_its_pool_after_a_takeover_raises_no_false_alert():
    assert passes("api_test", "Outlets2")


def group_and_unicast(sites, begin, end, has_a_group=True):
    world = World({site: "h1" for site in sites}, wait_ms=500)
    world.serial = 1000 * begin
    for tick in range(10 * begin, 10 * end):
        now = START * S + tick * 100 * MS + MS
        world.send(now, "a", "b")
        packet = replace(world.packet("a", "b", src_port=7000), dst="239.1.1.1")
        for tap in world.taps.values() if has_a_group else ():
            tap.hear(now + 10 * MS * (tap.site != "a"), tap.wire(packet))
    world.chatter((START + begin - 3) * S, (START + end + 3) * S)
    return world


def test_outlets_5_an_export_that_is_started_again_counts_a_late_receivers_group_once(start_cluster, tmp_path):
    world = group_and_unicast("abc", 0, 5)
    world.extra_settings = '[[multicast]]\ngroups = ["239.1.0.0/16"]\nreceivers = ["b", "c"]\n'
    world.write(tmp_path)
    cluster, counted = start_cluster(world.network(), 1), 0
    ask = {"start": START, "dst": "239.1.1.1", "segment": "end_to_end"}
    for sites in "ab", "c":
        for probe in [cluster.run(f"{site}-h1", "--read", tmp_path / f"{site}-h1.pcap") for site in sites]:
            probe.wait(60)
        wait_for(lambda: len(cluster.rows("flows", **ask, dst_site=sites[-1], state="final")) == 5)
        options = ["--follow", "--cursor-file", tmp_path / "place", "--to", tmp_path / sites]
        place = (tmp_path / "place").read_text() if sites == "c" else ""
        export = cluster.spawn(
            [SOJOURN, "export", "--dir", cluster.dir, "--start", START, "--dst", ask["dst"], *options]
        )
        wait_for(lambda: (tmp_path / "place").exists() and (tmp_path / "place").read_text() != place)
        export.terminate()
        export.wait(60)
        counted += sum(int(record.get("cflow.packets", 0)) for record in decode_ipfix(tmp_path / sites))
    assert counted == 50


def cluster_with_an_undeclared_group(start_cluster):
    world = group_and_unicast("ab", 0, 10)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 10) * S)
    return cluster, wait_for(lambda: (one := cluster.get("report", start=START, end=START + 10))["unmeasured"] and one)


def test_sums_7_verify_refuses_a_report_whose_note_of_unmeasured_traffic_was_taken_out(start_cluster):
    cluster, report = cluster_with_an_undeclared_group(start_cluster)
    edited = json.dumps(report | {"unmeasured": []})
    assert sojourn("verify", "-", "--dir", cluster.dir, input=edited, check=False).returncode == 1


def test_upkeep_6_a_report_names_an_undeclared_group_that_has_since_stopped(start_cluster):
    cluster, report = cluster_with_an_undeclared_group(start_cluster)
    replay(cluster, group_and_unicast("ab", 20, 30, has_a_group=False))
    final_rows(cluster, (START + 20) * S, (START + 30) * S)
    assert cluster.get("report", start=START, end=START + 10)["unmeasured"] == report["unmeasured"]


def test_b69_the_stream_gives_a_new_tunnels_share_with_the_rows_of_its_time(start_cluster):
    """A follower is waiting as the tunnel's first seconds turn final."""
    cases = {"tunnel": CASES["tunnel"]}
    cluster, traffic = start_cluster(network_of(cases, ""), 1), Traffic(cases)
    cursor = cluster.get("stream", segment="wan", start=START, wait=0)["next"]
    for tick in range(500):
        traffic.send("tunnel", tick / 100 + 0.005)
        through_a_tunnel(traffic, tick / 100 + 0.007, lost=False)
    with ThreadPoolExecutor() as pool:
        page = pool.submit(cluster.get, "stream", segment="wan", cursor=cursor, wait=25)
        traffic.play(cluster, 0, 5)
    if not page.result()["rows"]:
        raise RuntimeError("no row came")
    assert "unseen" in page.result()


def test_screens_10_a_flow_behind_a_nat_is_listed_once(start_cluster):
    world = World({"a": "e1 h1", "b": "e1 h1"}, wait_ms=500)
    world.taps["a-h1"].rewrite = lambda packet: replace(packet, src="10.1.200.1")
    for tick in range(500):
        world.send(START * S + tick * 20 * MS + MS, "a", "b", world.packet("a", "b", src_port=7000))
    world.chatter((START - 3) * S, (START + 14) * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 10) * S)
    with chromium() as driver:
        page = Page(driver)
        page.open(cluster.collectors[0]["api"], "flows", range=10, end=START + 10, src_site="a", dst_site="b")
        assert len(page.column("#flows", "Flow")) == 1


def test_chaos_18_word_of_a_probe_that_was_held_up_does_not_shorten_its_silence(start_cluster):
    world = World({"a": "h1", "b": "h1"})
    cluster = start_cluster(world.network())
    world.chatter(time.time_ns(), time.time_ns() + 60 * S)
    stream = stream_all(cluster, world)["a-h1"]

    def probe(collector):
        return next(one for one in cluster.get("status", collector)["probes"] if one["name"] == "a-h1")

    heard_by = wait_for(lambda: probe(0)["collector"])
    other = next(place for place, one in enumerate(cluster.collectors) if one["name"] != heard_by)
    cluster.signal(cluster.collectors[other]["name"], signal.SIGSTOP)
    time.sleep(1)
    stream.process.kill()
    time.sleep(6)
    cluster.signal(cluster.collectors[other]["name"], signal.SIGCONT)
    time.sleep(1)
    assert probe(other)["silent_seconds"] >= 6
