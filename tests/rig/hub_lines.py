"""Lines of sites through declared hubs."""

import itertools
import json
import os
import time
import urllib.request

from rig.replayed_cluster import T0, Live, Traffic, datagram, network, utc

WINDOW = (240, 360)


def report_after_window(rig, sites, via, dead_leg, window):
    """`sites` are in the order of the way. `dead_leg` is its two probes. Returns a function that gives reports."""
    first = next(iter(sites))
    text = network(sites).replace(f'name = "{first}"\n', f'name = "{first}"\nvia = {via!r}\n')
    text += "[[sla]]\nmax_loss_percent = 1\nmin_availability_percent = 99\n"
    rig.start(text + f"[[maintenance]]\nstart = {utc(T0 + WINDOW[0])}\nend = {utc(T0 + WINDOW[1])}\n{window}\n")
    probes = [(number, probe) for number, own in enumerate(sites.values(), 1) for probe in own]
    traffic, serial = Traffic(), 0
    # The two ends talk to each other, and the first also to the next site.
    for way in (probes, probes[::-1], probes[:2], probes[1::-1]):
        for tick in range(6000):
            serial += 1
            at = tick / 10
            for hop, (_, probe) in enumerate(way):
                if hop and {way[hop - 1][1], probe} == set(dead_leg) and WINDOW[0] + 20 <= at < WINDOW[1] - 20:
                    break
                packet = datagram(f"10.{way[0][0]}.0.1", f"10.{way[-1][0]}.0.1", 7001, serial, ttl=64 - hop)
                traffic.see(probe, at + 0.005 * hop, packet)
    rig.play(traffic, 0, 600)

    def read(**parameters):
        report = rig.final_report(start=T0, end=T0 + 600, **parameters)
        assert report["lines"] and all(line["sent"] >= 4000 for line in report["lines"]), report
        print(parameters)
        for line in report["lines"]:
            print(
                "  ", *(line[name] for name in ("src_site", "dst_site", "carrier", "from", "outcome", "sent", "lost"))
            )
        return report

    return read


def alerts_on_a_lossy_leg(rig, carriers, max_loss_percent, one_in):
    """north -> hub -> ops, live, with Prometheus and the shipped rules. The first leg loses one packet in `one_in`.

    Each carrier has that threshold. Returns the alerts that fire after 100 s, and the first leg's line of a report.
    """
    first, second = carriers
    sites = {"north": {"north-h": first}, "hub": {"hub-in": first, "hub-out": second}, "ops": {"ops-h": second}}
    text = network(sites).replace('name = "north"\n', 'name = "north"\nvia = ["hub"]\n')
    rig.start(
        text + "".join(f'[[sla]]\ncarrier = "{one}"\nmax_loss_percent = {max_loss_percent}\n' for one in set(carriers))
    )
    count = itertools.count(1)

    def tick(now, live):
        for place in range(5):
            number = next(count)
            for hop, probe in enumerate(["north-h"] + ["hub-in", "hub-out", "ops-h"] * (number % one_in > 0)):
                live.see(
                    probe,
                    now + 0.003 * place + 0.005 * hop,
                    datagram("10.1.0.1", "10.3.0.1", 7001, number, ttl=64 - hop),
                )

    (rig.folder / "prometheus.yml").write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "3s", "evaluation_interval": "3s"},
                "rule_files": [os.path.abspath("deploy/prometheus/rules.yml")],
                "scrape_configs": [
                    {"job_name": "sojourn", "static_configs": [{"targets": [rig.collectors[0]["api"][7:]]}]}
                ],
            }
        )
    )
    rig.spawn(
        [
            "prometheus",
            f"--config.file={rig.folder}/prometheus.yml",
            f"--storage.tsdb.path={rig.folder}/tsdb",
            "--web.listen-address=127.0.0.1:9090",
        ]
    )
    live = Live(rig, tick)
    start = int(time.time()) + 10
    time.sleep(100)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    alerts = json.load(opener.open("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
    scraped = json.load(
        opener.open("http://127.0.0.1:9090/api/v1/query?query=max(path:sojourn_lost_packets:increase5m)")
    )
    assert float(scraped["data"]["result"][0]["value"][1]) > 100, scraped
    lines = rig.final_report(start=start, end=start + 80, carrier=first)["lines"]
    live.stop()
    firing = [alert["labels"] for alert in alerts if alert["state"] == "firing"]
    print(firing)
    return [one for one in firing if one["alertname"] == "SojournPathLoss"], next(
        one for one in lines if one["from"] == "north-h"
    )
