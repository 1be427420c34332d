#!/usr/bin/python3 -B
# bug: hubs-18, slow
"""Red carries both legs of a path, and one loses 0.8% against a limit of 0.5%. The report is `breached`, but the
supplied rules raise no alert.
--control: the second leg is Blue's. Needs prometheus."""
import json
import os
import time

from rig.routed_wan import CONTROL, Wan, back, contracts, first, main


def body():
    import urllib.request

    far = "blue" if CONTROL else "red2"
    w = Wan(
        {"north": ["hub"], "hub": [], "ops": ["hub"]},
        f"north-edge north-red:a hub-red1:a hub-{far}:b ops-{far}:b ops-edge",
        contracts("Red"),
    )
    way, count = f"north-edge north-red hub-red1 hub-{far} ops-{far} ops-edge", iter(range(1, 10**9))
    seen = w.flow("10.1.0.10", "10.3.0.10", 300, lambda t: w.chain(way if next(count) % 125 else first(2, way)))
    w.flow("10.3.0.10", "10.1.0.10", 50, lambda t: w.chain(back(way)))
    w.replay()
    targets = [c["api"].split("//")[1] for c in w.cluster["collectors"]]
    json.dump(
        {
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [os.path.abspath("deploy/prometheus/rules.yml")],
            "scrape_configs": [{"job_name": "sojourn", "static_configs": [{"targets": targets}]}],
        },
        open(f"{w.dir}/prometheus.yml", "w"),
    )
    w.spawn(
        "prometheus",
        "prometheus",
        f"--config.file={w.dir}/prometheus.yml",
        f"--storage.tsdb.path={w.dir}/tsdb",
        "--web.listen-address=127.0.0.1:9090",
    )
    time.sleep(100)

    def ask(query):
        return json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://127.0.0.1:9090/api/v1/query?query={query}"
            )
        )["data"]["result"]

    share = max(float(r["value"][1]) for r in ask("path:sojourn_loss:ratio5m") if r["metric"].get("carrier") == "Red")
    alerts = [r["metric"] for r in ask("ALERTS") if r["metric"]["alertname"] == "SojournPathLoss"]
    print(alerts)
    return (
        not any(a.get("carrier") == "Red" for a in alerts),
        f"Red's leg lost {100 - 100 * seen['hub-red1'] / seen['north-red']:.2f}%, and its report is "
        f"{w.report('--carrier', 'Red')[-1]['outcome']}; "
        f"the rules find {100 * share:.2f}%, and raise {len(alerts)} SojournPathLoss",
    )


main(body)
