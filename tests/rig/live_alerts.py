"""A real Prometheus with the shipped rules, beside live traffic."""

import json
import os
import time
import urllib.parse
import urllib.request

from rig.replayed_cluster import network, wait_for


def wide_network(sites, count, more=""):
    """`sites`, and sites with no probe up to `count` in all."""
    return network({**sites, **{f"idle{n}": {} for n in range(count - len(sites))}}) + more


class Prometheus:
    def __init__(self, rig):
        targets = [collector["api"].removeprefix("http://") for collector in rig.collectors]
        (rig.folder / "prometheus.yml").write_text(
            json.dumps(
                {
                    "global": {"scrape_interval": "3s", "evaluation_interval": "3s"},
                    "rule_files": [os.path.abspath("deploy/prometheus/rules.yml")],
                    "scrape_configs": [{"job_name": "sojourn", "static_configs": [{"targets": targets}]}],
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
        self.began, self.shown = time.time(), []
        wait_for(self.scrapes, 60)

    def get(self, route, **parameters):
        url = f"http://127.0.0.1:9090/api/v1/{route}?{urllib.parse.urlencode(parameters)}"
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=20))["data"]

    def value(self, query):
        found = self.get("query", query=query)["result"]
        return float(found[0]["value"][1]) if found else 0

    def scrapes(self):
        try:
            return self.value("max(up)")
        except OSError:
            return False

    def firing(self, name=None):
        alerts = [{**a["labels"], **a["annotations"]} for a in self.get("alerts")["alerts"] if a["state"] == "firing"]
        if (texts := sorted(a["summary"] for a in alerts)) != self.shown:
            self.shown = texts
            print(f"at {time.time() - self.began:.0f} s:", texts, flush=True)
        return [a for a in alerts if name in (None, a["alertname"])]

    def watch(self, seconds, name=None):
        """Every alert that fires in that time."""
        seen, end = {}, time.time() + seconds
        while time.time() < end:
            seen |= {a["summary"]: a for a in self.firing(name)}
            time.sleep(1)
        return list(seen.values())
