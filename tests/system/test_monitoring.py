"""Metrics, alert rules and dashboards, against a real Prometheus."""

import json
import re
import signal
import socket
import subprocess
import time
import urllib.parse
import urllib.request

from frames import plain
from harness import ROOT, SOJOURN, wait_for
from known_traffic import NETWORK, play
from players import final_rows, replay
from taps import MS, S, T0, World
from test_odd_captures import into_sd_wan

RULES = ROOT / "deploy" / "prometheus"


def scrape(collector):
    with urllib.request.urlopen(f"{collector['api']}/metrics", timeout=30) as reply:
        return reply.read().decode()


def total(collectors, name):
    lines = (line for collector in collectors for line in scrape(collector).splitlines())
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name + "{") and 'segment="wan"' in line)


def test_alert_rules():
    subprocess.run(["promtool", "test", "rules", "rules_test.yml"], cwd=RULES, check=True)
    subprocess.run(["promtool", "check", "config", "--syntax-only", "prometheus.yml"], cwd=RULES, check=True)


def test_each_packet_counts_once_across_replicas_and_a_failover(start_cluster):
    cluster = start_cluster(NETWORK)
    play(cluster)
    assert total(cluster.collectors, "sojourn_path_lost_packets_total") == 100
    assert total(cluster.collectors, "sojourn_path_delivered_packets_total") == 1900
    for collector in cluster.collectors:
        subprocess.run(["promtool", "check", "metrics"], input=scrape(collector), text=True, check=True)

    counter = max(cluster.collectors, key=lambda collector: total([collector], "sojourn_path_lost_packets_total"))
    counted = total([counter], "sojourn_path_lost_packets_total")
    cluster.signal(counter["name"], signal.SIGKILL)
    others = [collector for collector in cluster.collectors if collector is not counter]
    wait_for(lambda: all(f'reachable{{collector="{counter["name"]}"}} 0' in scrape(other) for other in others))
    assert counted + total(others, "sojourn_path_lost_packets_total") == 100


def start_prometheus(folder, collectors):
    targets = [collector["api"].removeprefix("http://") for collector in collectors]
    settings = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES / "rules.yml")],
        "scrape_configs": [{"job_name": "sojourn", "static_configs": [{"targets": targets}]}],
    }
    (folder / "prometheus.yml").write_text(json.dumps(settings))
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    flags = [f"--config.file={folder}/prometheus.yml", f"--storage.tsdb.path={folder}/tsdb", "--log.level=error"]
    return subprocess.Popen(["prometheus", *flags, f"--web.listen-address={address}"]), f"http://{address}/api/v1"


def ask(url, **parameters):
    try:
        with urllib.request.urlopen(f"{url}?{urllib.parse.urlencode(parameters)}", timeout=30) as reply:
            return json.load(reply)["data"]
    except urllib.error.URLError as error:
        assert getattr(error, "code", 503) == 503, (parameters, error.read())
        time.sleep(0.2)
        return {"result": []}


def test_a_threshold_that_names_one_site_holds_where_paths_are_pooled(start_cluster, tmp_path):
    sites = "".join(f'{{name = "s{n}", prefixes = "10.{n}.0.0/16"}}, ' for n in range(100, 150))
    network = re.sub("sla = .*", 'sla = [{dst_site = "ops", max_loss_percent = 10}]', NETWORK)
    cluster = start_cluster(network.replace("site = [", f"site = [{sites}"), 1)
    play(cluster)
    prometheus, api = start_prometheus(tmp_path, cluster.collectors)
    cluster.started.append(prometheus)
    limits = 'path:sojourn_max_loss:ratio and path:sojourn_lost_packets:increase5m{segment="wan"} >= 10'
    (limit,) = wait_for(lambda: ask(f"{api}/query", query=limits)["result"])
    assert (limit["metric"].get("dst_site"), limit["value"][1]) == ("ops", "0.1")
    wait_for(lambda: ask(f"{api}/query", query="count_over_time(path:sojourn_loss:ratio5m[1m]) > 2")["result"])
    assert ask(f"{api}/query", query="path:sojourn_lossy:bool")["result"] == []


def test_loss_that_a_collector_counted_and_took_with_it_is_still_alerted_on(start_cluster, tmp_path):
    cluster = start_cluster(NETWORK)
    play(cluster, int(time.time()) - 40)
    counter = max(cluster.collectors, key=lambda collector: total([collector], "sojourn_path_lost_packets_total"))
    cluster.signal(counter["name"], signal.SIGKILL)
    others = [collector for collector in cluster.collectors if collector is not counter]
    prometheus, api = start_prometheus(tmp_path, others)
    cluster.started.append(prometheus)
    # Where the two shared the counting, theirs must not be what raises it.
    recounted = 'path:sojourn_lossy:bool and ignoring (kind) path:sojourn_recounted:bool{kind="loss"}'
    (lossy,) = wait_for(lambda: ask(f"{api}/query", query=recounted)["result"])
    assert [lossy["metric"][label] for label in ("dst_site", "segment", "carrier")] == ["ops", "wan", "Blue"]
    breaches = ask(f"{api}/query", query="count by (kind, watch, segment) (sojourn_cluster_recounted_breach)")["result"]
    assert sorted(sorted(one["metric"].values()) for one in breaches) == [
        ["end_to_end", "loss", "telecommand"],
        ["loss", "telecommand", "wan"],
        ["loss", "wan"],
    ]
    subprocess.run(["promtool", "check", "metrics"], input=scrape(others[0]), text=True, check=True)


def test_the_loss_alert_has_its_threshold_and_its_outages_in_every_segment(start_cluster, tmp_path):
    """Inside z, `strict` loses 0.7%, `lax` 3%, and `down` is dead for 20 s. So is `tunnel`, unseen by the hand-offs."""
    world, start = World(dict.fromkeys(("strict", "lax", "down", "tunnel", "z"), "e1 h1")), (int(time.time()) - 70) * S
    for site, percent in ("strict", 0.1), ("lax", 5):
        world.extra_settings += f'[[sla]]\nsrc_site = "{site}"\nmax_loss_percent = {percent}\n'
    for tap in "tunnel-h1", "z-h1":
        world.taps[tap].wire = lambda packet: plain(into_sd_wan("", packet) if packet.src_port == 6000 else packet)
    for n in range(5000):
        dead = 2000 <= n < 4000
        for site, lost in {"strict": n % 150 == 70, "lax": n % 30 == 7, "down": dead, "tunnel": dead}.items():
            if site in ("strict", "lax") or not dead or n % 200 == 0:
                packet = world.packet(site, "z", src_port=6000 if site == "tunnel" else 5000)
                reach = 4 if not lost else 2 if site == "tunnel" else 3
                world.send(start + n * 10 * MS + MS, site, "z", packet, reach=reach)
    world.chatter(start - S, start + 54 * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, start, start + 50 * S)
    prometheus, api = start_prometheus(tmp_path, cluster.collectors)
    cluster.started.append(prometheus)

    def series(query):
        return {
            (one["metric"]["src_site"], one["metric"]["segment"]) for one in ask(f"{api}/query", query=query)["result"]
        }

    lossy = {("strict", "ingress"), ("down", "ingress"), ("tunnel", "end_to_end")}
    assert wait_for(lambda: series("path:sojourn_recounted:bool")) == lossy
    assert (
        wait_for(lambda: series("path:sojourn_lossy:bool and count_over_time(path:sojourn_loss:ratio5m[1m]) > 1"))
        == lossy
    )
    assert series("path:sojourn_own_outage_seconds:increase5m >= 5") == lossy - {("strict", "ingress")}
    assert series("path:sojourn_loss:ratio5m > path:sojourn_max_loss:ratio") == {("strict", "ingress")}


def test_the_recount_finds_the_slow_paths_that_the_counters_do(start_cluster):
    """Each site's packets to z are slow, or take Red, as its line says. The last four paths are within their limits."""
    stories = {
        "stray": lambda n: (n % 5 == 0, n == 1300),
        "brief": lambda n: (1250 <= n < 1500 and n % 5 == 0, n == 1301),
        "thin": lambda n: n % 40 == 0 and (n % 120 == 0, False),
        "two": lambda n: n % 40 == 0 and (n in (400, 2000), False),
        "rare": lambda n: (n % 125 == 0, n == 1301),
        "backup": lambda n: (1250 <= n < 1500, 1250 <= n < 1500),
        "well": lambda n: (False, n == 1300),
    }
    world, start = World(dict.fromkeys(stories, "h1") | {"z": "h1 h2"}), (int(time.time()) - 150) * S
    for n in range(3200):
        for site, story in stories.items():
            if told := story(n):
                packet = world.packet(site, "z", src_port=5000)
                world.send(start + n * 40 * MS + MS, site, "z", packet, wan=(80 if told[0] else 20) * MS, via=told[1])
    world.chatter(start - S, start + 132 * S, 200 * MS)
    network = world.network() + '[[watch]]\nname = "w"\ndst_port = 9000\n'
    for own in ("", 'watch = "w"\n'):
        network += f'[[sla]]\n{own}carrier = "Blue"\nmax_p99_delay_ms = 50\nmax_p99_variation_ms = 30\n'
    for probe in world.taps:
        carrier = "Red" if probe == "z-h2" else "Blue"
        network = network.replace(f'name = "{probe}"', f'name = "{probe}"\ncarrier = "{carrier}"')
    cluster = start_cluster(network, 1)
    replay(cluster, world)
    final_rows(cluster, start, start + 128 * S)
    text = wait_for(lambda: "recounted_breach{" in (text := scrape(cluster.collectors[0])) and text)
    found = set(re.findall(r'breach{kind="(\w+)",watch="(\w*)",src_site="(\w+)".*segment="wan",carrier="Blue"', text))
    slow = [("delay", "stray"), ("delay", "brief"), ("delay", "thin"), ("variation", "stray"), ("variation", "brief")]
    assert found == {(kind, watch, site) for kind, site in slow for watch in ("", "w")}


def test_under_100_samples_raise_the_alerts_for_delay_and_variation(start_cluster, tmp_path):
    world = World({"a": "h1", "b": "h1"}, one_in=16)
    world.extra_settings = "[[sla]]\nmax_p99_delay_ms = 30\nmax_p99_variation_ms = 10\n"
    for n in range(800):
        world.send(T0 + n * 10 * MS, "a", "b", wan=(50 if n % 2 else 20) * MS)
        world.send(T0 + n * 10 * MS, "b", "a")
    world.chatter(T0 - S, T0 + 12 * S)
    cluster = start_cluster(world.network(), 1)
    replay(cluster, world)
    final_rows(cluster, T0, T0 + 8 * S)
    prometheus, api = start_prometheus(tmp_path, cluster.collectors)
    cluster.started.append(prometheus)

    def raised():
        alerts = ask(f"{api}/query", query='ALERTS{src_site!=""}')["result"]
        return sorted((alert["metric"]["alertname"], alert["metric"]["src_site"]) for alert in alerts)

    wait_for(lambda: len(raised()) >= 2)
    assert raised() == [("SojournPathDelay", "a"), ("SojournPathVariation", "a")]


def dashboard_queries():
    for file in (ROOT / "deploy" / "grafana").glob("*.json"):
        for panel in json.loads(file.read_text())["panels"]:
            for target in panel["targets"]:
                query = target["expr"].replace("$__rate_interval", "1m")
                yield query.replace("$src_site", ".*").replace("$dst_site", ".*")


def test_every_dashboard_query_has_an_answer(tmp_path):
    cluster_file = tmp_path / "demo" / "cluster.json"
    command = [SOJOURN, "demo", "--sites", "3", "--fraction", "0.1", "--dir", cluster_file.parent]
    processes = [subprocess.Popen(command, stdout=subprocess.DEVNULL)]
    try:
        wait_for(cluster_file.exists, 120)
        prometheus, api = start_prometheus(tmp_path, json.loads(cluster_file.read_text())["collectors"])
        processes.append(prometheus)
        queries = [*dashboard_queries(), "path:sojourn_max_loss:ratio"]
        assert len(queries) > 20
        for query in queries:
            answer = wait_for(lambda: ask(f"{api}/query", query=query)["result"])
            assert all(float(series["value"][1]) >= 0 for series in answer), query
        assert {rule["health"] for group in ask(f"{api}/rules")["groups"] for rule in group["rules"]} == {"ok"}
    finally:
        for process in reversed(processes):
            process.terminate()
            process.wait(60)
