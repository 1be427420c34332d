"""Cases in which right rows once became a wrong verdict, each played through a cluster from capture files."""

import csv
import re
import struct
import urllib.request
from collections import defaultdict
from dataclasses import replace
from datetime import datetime, timezone

import pytest
from browser import Page, chromium
from frames import CaptureFormat, Packet, ethernet, ip
from harness import ROOT, Cluster, kept_only_on_failure, sojourn, wait_for
from known_traffic import START
from players import final_rows, replay
from taps import MS, S, US, World

MINUTE = {"start": START, "end": START + 60}
CLOCK = 'clock = {source = "declared", max_error_us = 5}'

# Each case has two sites of its own, NAME-a and NAME-b. These are their probes, and each one's carrier.
CASES = {
    "dark": {"a": {"h1": "Blue"}, "b": {"h1": "Blue", "h2": "Red"}},
    "dead": {"a": {"h1": "Blue"}, "b": {"h1": "Blue"}},
    "strict": {"a": {"h1": "Blue"}, "b": {"h1": "Blue"}},
    "idle": {"a": {"h1": "Blue"}, "b": {"h1": "Blue"}},
    "hub": {"a": {"h1": "Red"}, "b": {"h1": "Blue"}},
    "tunnel": {"a": {"e1": None, "h1": "Blue"}, "b": {"e1": None, "h1": "Blue"}},
    "plain": {"a": {"e1": None, "h1": "Green"}, "b": {"e1": None, "h1": "Green"}},
}
SLAS = """sla = [{max_loss_percent = 1, max_p99_delay_ms = 50},
       {src_site = "strict-a", min_availability_percent = 99.9},
       {src_site = "idle-a", min_availability_percent = 99.9}]
"""


def network_of(cases, slas, one_in=1):
    text = f"sampling.one_in = {one_in}\nmatching.loss_wait_ms = 500\n{slas}"
    for number, (case, sites) in enumerate(cases.items()):
        for end, probes in sites.items():
            text += f'[[site]]\nname = "{case}-{end}"\nprefixes = "10.{2 * number + (end == "b")}.0.0/16"\n'
            for probe, carrier in probes.items():
                position = "edge" if probe.startswith("e") else "handoff"
                text += f'[[probe]]\nname = "{case}-{end}-{probe}"\nsite = "{case}-{end}"\nposition = "{position}"\n'
                text += f'{CLOCK}\ncarrier = "{carrier}"\n' if carrier else f"{CLOCK}\n"
    return text


class Traffic:
    """What each tap sees. Local traffic keeps it busy, from before the period until after it."""

    def __init__(self, cases):
        self.cases = cases
        self.frames = defaultdict(list)
        self.serial = 0

    def see(self, probe, time, packet):
        self.frames[probe].append((round(time * 10**6) * 1000, ethernet(ip(packet))))

    def packet(self, case, port=7001):
        net = 2 * list(self.cases).index(case)
        self.serial += 1
        payload = struct.pack("!Q", self.serial)
        return Packet(
            f"10.{net}.0.{port % 256}", f"10.{net + 1}.0.9", 17, 5000, port, payload, ip_id=self.serial % 2**16
        )

    def send(self, case, time, lost=False, delay=0.02, port=7001, dscp=0):
        packet = replace(self.packet(case, port), dscp=dscp)
        for end, probes in self.cases[case].items():
            for probe in [] if end == "b" and lost else probes.keys() - {"h2"}:
                inside = 0.0001 if probe.startswith("e") else 0
                self.see(f"{case}-{end}-{probe}", time - inside if end == "a" else time + delay + inside, packet)

    def play(self, cluster, begin, end):
        running = []
        for probe in cluster.probes:
            name = probe["name"]
            for tick in range(50 * (begin - 3), 50 * (begin - 2 if name.endswith("h2") else end + 3)):
                self.see(name, tick / 50, Packet("192.0.2.1", "192.0.2.2", payload=struct.pack("!q", tick)))
            form = CaptureFormat()
            file = cluster.dir.parent / f"{name}.pcap"
            records = (form.record(START * 10**9 + stamp, frame) for stamp, frame in sorted(self.frames[name]))
            file.write_bytes(form.header() + b"".join(records))
            running.append(cluster.run(name, "--read", file))
        assert {probe.wait(120) for probe in running} == {0}
        wait_for(lambda: cluster.get("status")["oldest_unfinished"] is None)
        period = {"start": START + begin, "end": START + end}
        wait_for(lambda: {line["state"] for line in cluster.get("report", **period)["lines"]} == {"final"})


def through_a_tunnel(traffic, time, lost):
    """WireGuard between each edge and its hand-off, with outer addresses in no site."""
    inner = traffic.packet("tunnel", port=7002)
    outer = Packet("198.51.100.1", "203.0.113.1", 17, 51820, 51820, b"\4\0\0\0" + 7 * inner.payload + b"four")
    traffic.see("tunnel-a-e1", time - 0.0001, inner)
    traffic.see("tunnel-a-h1", time, outer)
    if not lost:
        traffic.see("tunnel-b-h1", time + 0.02, outer)
        traffic.see("tunnel-b-e1", time + 0.0201, inner)


def traffic_of_the_cases():
    traffic = Traffic(CASES)
    for tick in range(6000):
        time = tick / 100 + 0.005
        traffic.send("dark", time, lost=tick % 100 in (10, 40, 70))
        traffic.send("hub", time, lost=tick % 20 == 10)
        traffic.send("plain", time)
        traffic.send("tunnel", time)
        through_a_tunnel(traffic, time + 0.002, lost=tick % 20 == 10)
        for case in () if 20 <= time < 44 else ("dead", "strict", "idle"):
            traffic.send(case, time)
    for case in ("dead", "strict"):
        for tries in range(7):
            traffic.send(case, 20.005 + 0.2 * (2**tries - 1), lost=True)
    return traffic


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, request):
    folder = tmp_path_factory.mktemp("report")
    cluster = Cluster(folder, network_of(CASES, SLAS), 1)
    with kept_only_on_failure(folder, request.session):
        try:
            cluster.start()
            traffic_of_the_cases().play(cluster, 0, 60)
            yield cluster
        finally:
            cluster.stop()


def line_of(cluster, case, period=MINUTE):
    (line,) = cluster.get("report", src_site=f"{case}-a", **period)["lines"]
    return line


def cell_of(cluster, case, period=MINUTE):
    matrix = cluster.get("matrix", **period)
    (cell,) = (cell for cell in matrix["cells"] if matrix["sites"][cell[0]] == f"{case}-a")
    return dict(zip(matrix["columns"], cell, strict=True))


def row_of(cluster, case, period=MINUTE):
    (row,) = cluster.rows(src_site=f"{case}-a", segment="wan", step="all", **period)
    return row


def table_of(cluster, case):
    period = ("--start", START, "--end", START + 60, "--step", "all")
    return sojourn("paths", "--dir", cluster.dir, "--src-site", f"{case}-a", *period).stdout


def test_a_healthy_path_is_met(cluster):
    line = line_of(cluster, "plain")
    assert (line["outcome"], line["loss_high_percent"], line["coverage_percent"]) == ("met", 0, 100)
    assert (line["availability_low_percent"], line["unseen_percent"], line["carrier"]) == (100, 0, "Green")


def test_a_range_runs_from_no_unknown_packet_lost_to_all(cluster):
    line = line_of(cluster, "dark")
    assert (line["lost"], line["unknown"], line["outcome"]) == (0, 180, "inconclusive")
    assert (line["loss_low_percent"], line["loss_high_percent"]) == (0, 3)
    assert (cell_of(cluster, "dark")["loss_low"], cell_of(cluster, "dark")["loss_high"]) == (0, 0.03)
    low, high = row_of(cluster, "dark")["loss_interval"]
    assert low == 0 and 0.03 <= high < 0.04
    assert "loss may be up to 3.5%" in table_of(cluster, "dark")


def test_an_outage_counts_by_its_time_though_senders_back_off(cluster):
    for case, outcome in (("dead", "inconclusive"), ("strict", "breached")):
        line = line_of(cluster, case)
        assert (line["lost"], line["outages"], line["outcome"]) == (7, 1, outcome)
        assert (line["unavailable_seconds"], line["suspect_seconds"], line["availability_low_percent"]) == (13, 11, 60)
    assert "unavailable for 13 s; suspect for 11 s" in table_of(cluster, "dead")
    assert line_of(cluster, "dead", {"start": 0, "end": 2**32 - 1})["outcome"] == "inconclusive"
    assert (line_of(cluster, "idle")["outcome"], line_of(cluster, "idle")["availability_low_percent"]) == ("met", 100)


def test_no_carrier_is_blamed_alone_for_a_path_that_crosses_two(cluster):
    line = line_of(cluster, "hub")
    assert (line["carrier"], line["other_carriers"], line["loss_percent"]) == (None, ["Red", "Blue"], 5)
    assert (row_of(cluster, "hub")["carrier"], row_of(cluster, "hub")["other_carriers"]) == ("Red", ["Blue"])
    red = cluster.get("report", carrier="Red", **MINUTE)
    assert (red["lines"], red["shared_paths"]) == ([], 1)


def test_wan_says_that_it_cannot_see_into_a_tunnel(cluster):
    line = line_of(cluster, "tunnel")
    assert (line["lost"], line["outcome"]) == (0, "inconclusive")
    assert line["unseen_percent"] == pytest.approx(50, abs=2) and line["coverage_percent"] < 52
    assert line["loss_high_percent"] > 2.5
    assert cell_of(cluster, "tunnel")["flags"] & 2
    lost = {row["segment"]: row["lost"] for row in cluster.rows(src_site="tunnel-a", step="all", **MINUTE)}
    assert lost == {"egress": 0, "wan": 0, "ingress": 0, "end_to_end": 300}


@pytest.mark.parametrize("asked", [{}, {"segment": "wan"}, {"segment": "wan", "step": "all", "from": "tunnel-a-h1"}])
def test_rows_of_wan_come_with_what_they_lack(cluster, asked):
    page = cluster.get("paths", **MINUTE, **asked)
    share = pytest.approx(line_of(cluster, "tunnel")["unseen_percent"] / 100, abs=0.001)
    assert page["unseen"] == [{"src_site": "tunnel-a", "dst_site": "tunnel-b", "share": share}]
    assert all(row[field] == asked.get(field, row[field]) for row in page["rows"] for field in ("segment", "from"))
    assert "unseen" not in cluster.get("paths", src_site="plain-a", **MINUTE, **asked)


@pytest.mark.parametrize("route, asked", [("flows", {}), ("flows", {"order": "loss"}), ("paths", {"order": "loss"})])
def test_so_do_its_flows_and_rankings(cluster, route, asked):
    asked = asked | MINUTE | {"segment": "wan", "step": "all"}
    page = cluster.get(route, **asked)
    assert page["unseen"] == [{"src_site": "tunnel-a", "dst_site": "tunnel-b", "share": pytest.approx(0.5, abs=0.02)}]
    assert {row["segment"] for row in page["rows"]} == {"wan"}
    assert "unseen" not in cluster.get(route, src_site="plain-a", **asked)


def test_a_watch_the_stream_and_analyze_say_what_wan_cannot_see(start_cluster):
    cases = {case: CASES[case] for case in ("tunnel", "plain")}
    slas = 'watch = [{name = "all", src_port = 5000}]\nsla = [{watch = "all", max_loss_percent = 1}]\n'
    cluster = start_cluster(network_of(cases, slas), 1)
    traffic = Traffic(cases)
    for tick in range(2000):
        traffic.send("plain", tick / 100 + 0.005)
        traffic.send("tunnel", tick / 100 + 0.005)
        through_a_tunnel(traffic, tick / 100 + 0.007, lost=tick % 20 == 10)
    traffic.play(cluster, 0, 20)
    lines = cluster.get("report", start=START, end=START + 20)["lines"]
    assert {line["src_site"]: (line["outcome"], line["unseen_percent"]) for line in lines if line["watch"]} == {
        "plain-a": ("met", 0),
        "tunnel-a": ("inconclusive", pytest.approx(50, abs=2)),
    }
    for kind in ("path", "flow"):
        asked = {"kind": kind, "segment": "wan", "start": START, "wait": 0}
        assert [path["src_site"] for path in cluster.get("stream", **asked)["unseen"]] == ["tunnel-a"]
        assert "unseen" not in cluster.get("stream", src_site="plain-a", **asked)
    captures = [f"--capture={probe['name']}={cluster.dir.parent / probe['name']}.pcap" for probe in cluster.probes]
    warnings = sojourn("analyze", "--config", cluster.config, *captures).stderr
    assert re.findall(r"wan lacks packets from (\S+)", warnings) == ["tunnel-a"]


def test_the_stream_says_so_of_a_tunnel_that_has_gone_since(start_cluster):
    cases = {"tunnel": CASES["tunnel"]}
    cluster, traffic = start_cluster(network_of(cases, ""), 1), Traffic(cases)
    for tick in range(4000):
        time = tick / 100 + 0.005
        through_a_tunnel(traffic, time, lost=False) if time < 10 else traffic.send("tunnel", time)
    traffic.play(cluster, 0, 40)
    for kind in ("path", "flow"):
        asked = {"kind": kind, "segment": "wan", "src_site": "tunnel-a", "wait": 0}
        (path,) = cluster.get("stream", start=START, end=START + 10, **asked)["unseen"]
        assert path["share"] > 0.9
        (path,) = cluster.get("stream", start=START, **asked)["unseen"]
        assert path["share"] == pytest.approx(0.25, abs=0.05)
        assert "unseen" not in cluster.get("stream", start=START + 20, **asked)


def test_commands_and_metrics_say_what_wan_cannot_see(cluster):
    period = ("--dir", cluster.dir, "--start", START, "--end", START + 60)
    assert "from tunnel-a to tunnel-b" in sojourn("paths", *period, "--segment", "wan").stderr
    assert sojourn("paths", *period, "--segment", "end_to_end").stderr == ""
    with urllib.request.urlopen(f"{cluster.collectors[0]['api']}/metrics") as reply:
        unseen = dict(re.findall(r'path_unseen_packets_total{src_site="([^"]+)".* (\d+)', reply.read().decode()))
    assert (int(unseen["tunnel-a"]), unseen["plain-a"]) == (pytest.approx(6000, rel=0.06), "0")


def test_the_console_says_so_too(cluster):
    with chromium() as driver:
        page, api = Page(driver), cluster.collectors[0]["api"]
        path = {"src_site": "tunnel-a", "dst_site": "tunnel-b", "range": 60, "end": START + 60}
        page.open(api, "path", **path)
        page.text(".notes", "of the packets from tunnel-a to tunnel-b, which pass no hand-off's tap")
        page.keep_picture("tunnel")
        page.open(api, "flows", port=7002, segment="wan", **path)
        assert "No sampled packet" not in page.text("#flows .empty", "as in a tunnel")
        page.open(api, "path", **path | {"src_site": "dead-a", "dst_site": "dead-b"})
        page.text(".route .wan .entry", "down for 13 s\nand perhaps 11 s")


def test_a_carriers_report_shows_no_other(cluster):
    command = ("report", "--dir", cluster.dir, "--start", START, "--end", START + 60, "--carrier")
    *lines, total = csv.DictReader(sojourn(*command, "Blue").stdout.splitlines())
    assert [line["src_site"] for line in lines] == ["dark-a", "dead-a", "idle-a", "strict-a", "tunnel-a"]
    assert int(total["sent"]) == sum(int(line["sent"]) for line in lines)
    assert (total["src_site"], total["unavailable_seconds"], total["outcome"]) == ("", "26", "breached")
    page = sojourn(*command, "Blue", "--format", "html").stdout
    assert "Blue" in page and "Red" not in page and "Green" not in page
    assert 'carrier = "Bleu"' in sojourn(*command, "Bleu", check=False).stderr


def test_incidents_name_each_cause_once(cluster):
    answer = cluster.get("incidents", kind="outage", **MINUTE)
    assert sorted(incident["summary"] for incident in answer["incidents"]) == [
        f"Outage from {case}-a to {case}-b, on Blue" for case in ("dead", "strict")
    ]
    for incident in answer["incidents"]:
        assert (incident["start"] - START, incident["end"] - START, incident["ongoing"]) == (20, 44, False)
        assert [(hit["flow"]["dst_port"], hit["sent"], hit["lost"]) for hit in incident["flows"]] == [(7001, 7, 7)]
    cut = cluster.get("incidents", src_site="dead-a", start=START + 30, end=START + 31)["incidents"]
    assert [(incident["start"] - START, incident["end"] - START) for incident in cut] == [(20, 44)]
    assert cluster.get("incidents", site="plain-b", **MINUTE)["incidents"] == []
    assert cluster.get("incidents", site="idle-b", **MINUTE)["incidents"] == []
    (blind,) = cluster.get("incidents", site="dark-b", **MINUTE)["incidents"]
    assert (blind["kind"], blind["probe"], blind["site"]) == ("blind_tap", "dark-b-h2", "dark-b")

    command = ("incidents", "--dir", cluster.dir, "--period", "2026-01-01", "--site", "dead-b")
    assert "2026-01-01 00:00:20       24 s  outage" in sojourn(*command).stdout
    assert [line["lost"] for line in csv.DictReader(sojourn(*command, "--format", "csv").stdout.splitlines())] == ["7"]
    report = cluster.get("report", carrier="Blue", **MINUTE)
    assert (len(report["incidents"]), report["outage_minutes"], report["outage_high_minutes"]) == (2, 0.22, 0.4)


def test_maintenance_is_left_out_and_a_watch_has_its_own_limits(start_cluster):
    cases = {"works": CASES["idle"]}
    slas = """watch = [{name = "telecommand", dst_port = 7002}, {name = "voice", dscp = 46}]
sla = [{max_loss_percent = 5, max_p99_variation_ms = 1},
       {watch = "telecommand", max_loss_percent = 1}, {watch = "voice", max_p99_variation_ms = 1}]
maintenance = [{carrier = "Blue", start = 2026-01-01T01:00:10+01:00, end = 2026-01-01T00:00:20Z}]
"""
    cluster = start_cluster(network_of(cases, slas), 1)
    traffic = Traffic(cases)
    for tick in range(12_000):
        time = tick / 200 + 0.0005
        traffic.send("works", time, lost=10 <= time < 20)
        if tick % 200 == 0:
            traffic.send("works", time + 0.001, lost=True, port=7002)
        if tick % 400 < 2:
            traffic.send("works", time + 0.002, lost=10 <= time < 20, delay=0.02 + tick % 2 * 0.004, dscp=46)
    traffic.play(cluster, 0, 60)
    report = cluster.get("report", carrier="Blue", **MINUTE)
    assert [(line["watch"], line["sent"], line["lost"], line["outcome"]) for line in report["lines"]] == [
        (None, 10_100, 50, "met"),
        ("telecommand", 50, 50, "breached"),
        ("voice", 50, 0, "breached"),
    ]
    assert report["lines"][2]["p99_variation_ms"] == 4
    assert (report["total"]["sent"], report["outage_minutes"], len(report["maintenance"])) == (10_100, 0, 1)
    assert [incident["watch"] for incident in report["incidents"] if incident["kind"] == "outage"] == ["telecommand"]
    assert {row["flow"]["dscp"] for row in cluster.rows("flows", watch="voice")} == {46}

    with urllib.request.urlopen(f"{cluster.collectors[0]['api']}/metrics") as reply:
        metrics = reply.read().decode()
    labels = 'src_site="works-a",dst_site="works-b",segment="wan",carrier="Blue"'
    assert f'sojourn_watch_lost_packets_total{{{labels},watch="telecommand"}} 60\n' in metrics
    assert f'sojourn_watch_varying_packets_total{{{labels},watch="voice"}} 25\n' in metrics
    assert f"sojourn_path_delay_p50_seconds{{{labels}}} 0.02\n" in metrics


RATES = {"rates": {"a": {"h1": "Blue"}, "b": {"h1": "Blue"}}}
BLUE_SLA = 'sla = [{src_site = "rates-a", dst_site = "rates-b", carrier = "Blue", max_loss_percent = 0.01}]\n'
TWO_MINUTES = {"start": START, "end": START + 120}


def apply(cluster, network):
    cluster.config.write_text(network)
    sojourn("apply", "--dir", cluster.dir, "--config", cluster.config)


def play_two_rates(cluster):
    """2% loss and 30 ms for 10 s at 1 in 1, and later no loss and 20 ms for 30 s at 1 in 16."""
    for begin, end, one_in in ((0, 10, 1), (60, 90, 16)):
        apply(cluster, network_of(RATES, BLUE_SLA, one_in))
        traffic = Traffic(RATES)
        for tick in range(1000 * begin, 1000 * end):
            traffic.send("rates", tick / 1000 + 0.0005, one_in == 1 and tick % 50 == 25, 0.03 if one_in == 1 else 0.02)
        # The second capture begins where the first ended, or the time between them would stay provisional.
        traffic.play(cluster, min(begin, 16), end)


def test_a_pause_of_a_sampled_path_is_no_outage_and_an_incident_counts_its_edges(start_cluster):
    cases = {case: CASES["idle"] for case in ("idle", "works", "edges")}
    slas = 'maintenance = [{site = "works-a", start = 2026-01-01T00:00:20Z, end = 2026-01-01T00:00:44Z}]\n'
    cluster = start_cluster(network_of(cases, "sla = [{max_loss_percent = 1}]\n" + slas, 16), 1)
    traffic = Traffic(cases)
    for time in (tick / 400 + 0.001 for tick in range(24_000)):
        traffic.send("edges", time, lost=19.6 <= time < 24.4)
        for case in () if 20 <= time < 44 else ("idle", "works"):
            traffic.send(case, time)
    traffic.play(cluster, 0, 60)
    line = line_of(cluster, "idle")
    assert (line["lost"], line["suspect_seconds"], line["outcome"]) == (0, 0, "met")
    assert line_of(cluster, "works")["outcome"] == "met"
    (incident,) = cluster.get("incidents", site="edges-a", **MINUTE)["incidents"]
    assert incident["lost"] == incident["flows"][0]["lost"] == row_of(cluster, "edges")["lost"]
    counted = {"start": incident["counted_start"], "end": incident["counted_end"]}
    assert row_of(cluster, "edges", counted)["lost"] == incident["lost"] and counted["end"] - counted["start"] <= 6


def test_an_outage_of_a_thin_path_is_never_met_though_it_loses_no_sample(start_cluster):
    both = {"h1": "Blue", "h3": "Red"}
    cases = {case: CASES["idle"] for case in ("dead", "idle", "slow", "watched")} | {"beside": {"a": both, "b": both}}
    slas = """watch = [{name = "telecommand", dst_port = 7002, one_in = 1}]
sla = [{min_availability_percent = 95}, {watch = "telecommand", max_loss_percent = 1}]
"""
    cluster = start_cluster(network_of(cases, slas, 256), 1)
    traffic = Traffic(cases)

    def send_beside(tap, time, lost=False):
        packet = traffic.packet("beside")
        for end, delay in (("a", 0), ("b", 0.02))[: 1 if lost else 2]:
            traffic.see(f"beside-{end}-{tap}", time + delay, packet)

    for time in (tick / 30 + 0.001 for tick in range(30 * 180)):
        traffic.send("slow", time, delay=0.45)
        for burst in range(8):
            send_beside("h3", time + burst / 300)
        if not 100 <= time < 124:
            traffic.send("dead", time)
            traffic.send("idle", time)
            traffic.send("watched", time, port=7002)
            send_beside("h1", time)
    for time in (100.005 + 0.2 * (2**tries - 1) for tries in range(7)):
        traffic.send("dead", time, lost=True)
        traffic.send("watched", time, lost=True, port=7002)
        send_beside("h1", time, lost=True)
    traffic.play(cluster, 0, 180)
    period = {"start": START, "end": START + 180}
    lines = {
        (line["src_site"], line["watch"] or line["carrier"]): line for line in cluster.get("report", **period)["lines"]
    }
    met = {path for path, line in lines.items() if line["outcome"] == "met"}
    assert met == {("idle-a", "Blue"), ("slow-a", "Blue"), ("beside-a", "Red")}
    for path in ("dead-a", "Blue"), ("beside-a", "Blue"), ("watched-a", "Blue"), ("watched-a", "telecommand"):
        assert lines[path]["suspect_seconds"] + lines[path]["unavailable_seconds"] >= 23
    assert lines["slow-a", "Blue"]["suspect_seconds"] == 0
    time = row_of(cluster, "dead", period)["availability"]
    assert time["suspect_seconds"] == lines["dead-a", "Blue"]["suspect_seconds"]
    for step in (1, 2):
        assert all(row["sent"] > 0 for row in cluster.rows(src_site="dead-a", step=step, **period))
    with urllib.request.urlopen(f"{cluster.collectors[0]['api']}/metrics") as reply:
        metrics = reply.read().decode()
    vanished = dict(re.findall(r'vanished_packets_total{src_site="([^"]+)".* (\d+)', metrics))
    suspected = dict(re.findall(r'down_seconds_total{src_site="([^"]+)".* (\d+)', metrics))
    assert (suspected["dead-a"], suspected["idle-a"], suspected["slow-a"]) == ("5", "0", "0")
    incidents = cluster.get("incidents", **period)["incidents"]
    assert sorted((one["summary"], one["start"] - START, one["end"] - START) for one in incidents) == [
        (f"Suspected outage from {case}-a to {case}-b, on Blue", 100, 113) for case in ("beside", "dead", "watched")
    ]
    assert int(vanished["dead-a"]) >= 1 and vanished["idle-a"] == vanished["slow-a"] == "0"
    rows = cluster.dir.parent / "rows.jsonl"
    asked = ("--dir", cluster.dir, "--start", START, "--end", START + 180, "--step", "60")
    rows.write_text(sojourn("paths", *asked, "--format", "jsonl").stdout)
    sojourn("verify", rows, "--dir", cluster.dir)


def test_nor_is_a_short_outage_of_a_busier_path(start_cluster):
    """The hub can list only a share of so many packets, and the far tap is busy again within the loss wait."""
    far = ("cut", "well", "slow", "rewritten")
    world = World({site: "h1" for site in ("hub", *far)}, one_in=65536)
    world.extra_settings = "[[sla]]\nmin_availability_percent = 99\n"
    world.taps["rewritten-h1"].rewrite = lambda packet: replace(packet, src_port=4000)
    world.chatter((START - 3) * S, (START + 13) * S)
    for time in range(0, 10 * S, 800 * US):
        for site in far:
            is_lost = site == "cut" and 3900 * MS <= time < 6100 * MS
            packet = world.packet("hub", site, src_port=5000)
            world.send(START * S + time, "hub", site, packet, 1500 * MS if site == "slow" else 20 * MS, 2 - is_lost)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    wait_for(lambda: cluster.get("status")["oldest_unfinished"] is None)
    lines = cluster.get("report", start=START, end=START + 10)["lines"]
    down = {line["dst_site"]: line["suspect_seconds"] + line["unavailable_seconds"] for line in lines}
    assert down.pop("cut") >= 2 and not any(down.values())


def test_samples_are_weighed_and_a_period_keeps_its_names(start_cluster):
    cluster = start_cluster(network_of(RATES, BLUE_SLA), 1)
    play_two_rates(cluster)
    line, row, cell = (read(cluster, "rates", TWO_MINUTES) for read in (line_of, row_of, cell_of))
    assert line["loss_percent"] == pytest.approx(0.5, rel=0.1) and line["lost"] == 200
    assert line["loss_low_percent"] < 0.5 < line["loss_high_percent"]
    # The secret decides how many samples are kept, which moves the estimate and its range's end together.
    assert line["loss_high_percent"] < 1.4 * line["loss_percent"]
    assert 100 * cell["loss"] == pytest.approx(line["loss_percent"], rel=1e-5)
    assert row["delay_us"]["p50"] == 20_000 and line["mean_delay_ms"] == pytest.approx(22.5, abs=0.3)
    period = ("--dir", cluster.dir, "--start", START, "--end", START + 120)
    assert f"{line['loss_percent']:.3f}%" in sojourn("paths", *period, "--step", "all").stdout

    before = cluster.get("report", **TWO_MINUTES)
    assert (line["carrier"], line["outcome"]) == ("Blue", "breached")
    network = network_of(RATES, BLUE_SLA)
    for old, new in (("Blue", "Azure"), ("rates-a-h1", "another"), ("rates-a", "renamed")):
        apply(cluster, network := network.replace(old, new))
        wait_for(lambda: new in str(cluster.get("network")))
        before["network_version"] += 1
        assert cluster.get("report", **TWO_MINUTES) == before
    for asked in ({"src_site": "rates-a"}, {"src_site": "renamed"}, {"carrier": "Blue"}, {"from": "rates-a-h1"}):
        assert cluster.get("report", **TWO_MINUTES, **asked)["lines"] == before["lines"]
    assert 'was named "rates-a"' in cluster.get("paths", src_site="renamed", **TWO_MINUTES)["unavailable"][0]


@pytest.mark.parametrize("version, lost", [("v2", 200), ("v3", 91)])
def test_rows_that_an_older_release_exported_still_verify(tmp_path, version, lost):
    rows, evidence = (ROOT / f"tests/fixtures/evidence-{version}.{kind}" for kind in ("rows", "blocks"))
    said = sojourn("verify", rows, "--evidence", evidence).stdout
    assert ("That 1 of the sums lack no second rests on" in said) == (version == "v2")
    (tmp_path / "forged").write_text(rows.read_text().replace(f'"lost":{lost},', f'"lost":{lost + 1},'))
    forged = sojourn("verify", tmp_path / "forged", "--evidence", evidence, check=False)
    assert forged.returncode == 1 and "but the chain has" in forged.stdout


def test_a_sum_fails_against_an_older_file_that_was_saved_for_a_shorter_period(tmp_path):
    rows, evidence = (ROOT / f"tests/fixtures/evidence-v2.{kind}" for kind in ("rows", "blocks"))
    (tmp_path / "edited").write_text(rows.read_text().replace('"seconds":90,', '"seconds":600,'))
    said = sojourn("verify", tmp_path / "edited", "--evidence", evidence, check=False).stdout
    assert said.startswith("line 1: this evidence cannot show that the sum lacks nothing")


def window(begin, end, more=""):
    times = (datetime.fromtimestamp(START + at, timezone.utc).strftime("%FT%TZ") for at in (begin, end))
    return "{{start = {}, end = {}{}}}".format(*times, more)


def test_a_line_leaves_out_its_maintenance_and_a_carrier_answers_for_the_paths_asked_for(start_cluster):
    cases = {name: CASES["hub" if name == "hub" else "dead"] for name in ("hub", "early", "short", "long")}
    windows = window(10, 30, ', site = "early-a"'), window(50, 55, ', carrier = "Blue"')
    network = network_of(cases, f"sla = [{{min_availability_percent = 80}}]\nmaintenance = [{', '.join(windows)}]\n")
    cluster, traffic = start_cluster(network, 1), Traffic(cases)
    cuts = {"hub": (51, 54), "early": (8, 32), "short": (40, 43), "long": (36, 48)}
    for tick in range(1200):
        for case, (begin, end) in cuts.items():
            traffic.send(case, tick / 20 + 0.005, lost=20 * begin <= tick < 20 * end)
    traffic.play(cluster, 0, 60)
    assert line_of(cluster, "hub", MINUTE)["lost"] == 0
    early = line_of(cluster, "early", MINUTE)
    assert (early["unavailable_seconds"], early["suspect_seconds"], early["outcome"]) == (4, 0, "met")

    apply(cluster, network.replace('"short-a"', '"renamed"'))
    wait_for(lambda: "renamed" in str(cluster.get("network")))
    report = cluster.get("report", carrier="Blue", src_site="renamed", **MINUTE)
    assert report["outage_minutes"] == pytest.approx(3 / 60, abs=0.051)
    assert [(one["start"] - START, one["end"] - START, one["lost"]) for one in report["incidents"]] == [(40, 43, 60)]
    assert [one["src_site"] for one in cluster.get("incidents", site="renamed", **MINUTE)["incidents"]] == ["short-a"]


def test_the_worst_flow_lost_the_most_packets_and_not_the_most_samples(start_cluster):
    cases = {"dead": CASES["dead"]}
    cluster = start_cluster(network_of(cases, 'watch = [{name = "all", dst_port = 7001}]\n', 16), 1)
    traffic = Traffic(cases)
    for tick in range(10_000):
        traffic.send("dead", tick / 500 + 0.0005, lost=tick % 25 == 0)
        traffic.send("dead", tick / 500 + 0.0015, lost=tick % 4 == 0, port=8000)
    traffic.play(cluster, 0, 20)
    (worst,) = cluster.get("flows", start=START, end=START + 20, segment="wan", step="all", order="loss", limit=1)[
        "rows"
    ]
    assert worst["flow"]["dst_port"] == 8000


def test_a_report_has_each_paths_own_outage_and_holds_a_shared_one_to_the_carriers_limit(start_cluster):
    world = World({site: "h1" for site in ("north", "ops", "south", "west")}, wait_ms=500)
    for tap in world.taps.values():
        tap.clock += '\ncarrier = "%s"' % ("Red" if tap.site == "west" else "Blue")
    for carrier, most in ("Red", 5), ("Blue", 1):
        world.extra_settings += f'[[sla]]\ncarrier = "{carrier}"\nmax_loss_percent = {most}\n'
    world.chatter((START - 3) * S, (START + 63) * S)
    for tick in range(6000):
        time, second = START * S + tick * 10 * MS + MS, tick // 100
        world.send(time, "north", "ops", reach=2 - (34 <= second < 50))
        world.send(time, "west", "ops", reach=2 - (tick % 33 == 0))
        if tick % 10 == 0:
            world.send(time, "south", "ops", reach=2 - (20 <= second < 50))
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 60) * S)
    for segment in ("wan", "end_to_end"):
        report = cluster.get("report", carrier="Blue", segment=segment, start=START, end=START + 26)
        assert report["outage_minutes"] == 0.1, segment
    healthy = {"start": START, "end": START + 20}
    outcomes = [cluster.get("report", carrier=carrier, **healthy)["total"]["outcome"] for carrier in ("Blue", "Red")]
    assert outcomes[0] == "inconclusive" != outcomes[1]


def test_a_site_that_is_gone_keeps_its_watch_and_a_renaming_leaves_evidence_whole(start_cluster):
    cases = {case: CASES["dead"] for case in ("kept", "gone")}
    slas = 'watch = [{name = "w", src = ["10.0.0.0/16", "10.2.0.0/16"]}]\nsla = [{watch = "w", max_loss_percent = 1}]\n'
    cluster, traffic = start_cluster(network_of(cases, slas), 1), Traffic(cases)
    for tick in range(400):
        traffic.send("kept", tick / 40 + 0.005)
        traffic.send("gone", tick / 40 + 0.005, lost=tick % 10 == 0)
    traffic.play(cluster, 0, 10)
    before = cluster.get("report", **MINUTE)["lines"]
    assert [line["outcome"] for line in before if line["watch"]] == ["breached", "met"]
    network = network_of({"kept": cases["kept"]}, slas.replace(', "10.2.0.0/16"', ""))
    apply(cluster, network.replace('"kept-a"', '"renamed"'))
    wait_for(lambda: "renamed" in str(cluster.get("network")))
    assert cluster.get("report", **MINUTE)["lines"] == before

    now = int(datetime.now().timestamp()) + 60
    assert "was named" in str(cluster.get("paths", src_site="kept-a", start=START, end=now)["unavailable"])
    assert (
        b"was named"
        not in urllib.request.urlopen(
            f"{cluster.collectors[0]['api']}/api/v1/evidence?src_site=kept-a&start={START}&end={now}"
        ).read()
    )


def test_an_incident_has_the_carriers_of_its_own_time(start_cluster):
    """One of north's packets comes by Red, long after the outage. All of south's do."""
    world = World({"north": "h1", "south": "h1", "ops": "h1 h2"}, wait_ms=500)
    for tap in world.taps.values():
        tap.clock += '\ncarrier = "%s"' % ("Blue" if tap.name.endswith("1") else "Red")
    world.chatter((START - 3) * S, (START + 303) * S)
    for tick in range(3000):
        time, second = START * S + tick * 100 * MS + MS, tick // 10
        world.send(time, "north", "ops", reach=2 - (20 <= second < 30), via=tick == 2900)
        world.send(time, "south", "ops", reach=2 - (60 <= second < 70), via=1)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, START * S, (START + 300) * S)
    incidents = cluster.get("incidents", kind="outage", start=START, end=START + 300)["incidents"]
    assert [one["summary"] for one in incidents] == [
        "Outage from south to ops, on Blue + Red",
        "Outage from north to ops, on Blue",
    ]
    report = cluster.get("report", carrier="Blue", start=START, end=START + 300)
    assert (report["shared_paths"], report["outage_minutes"]) == (2, pytest.approx(10 / 60, abs=0.01))


def test_a_standbys_window_hides_no_tunnel_of_the_other_carrier(start_cluster):
    used = {"tunnel": CASES["tunnel"]}
    cases = {"tunnel": CASES["tunnel"] | {"a": {"e1": None, "h1": "Blue", "h3": "Red"}}}
    works = window(2, 18, ', carrier = "Red"')
    cluster, traffic = start_cluster(network_of(cases, f"maintenance = [{works}]\n"), 1), Traffic(used)
    for tick in range(2000):
        traffic.send("tunnel", tick / 100 + 0.005)
        through_a_tunnel(traffic, tick / 100 + 0.007, lost=False)
    traffic.play(cluster, 0, 20)
    lines = cluster.get("report", src_site="tunnel-a", start=START, end=START + 20)["lines"]
    assert [line["unseen_percent"] for line in lines if line["carrier"] == "Blue"] == [pytest.approx(50, abs=3)]
