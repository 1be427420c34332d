"""A real Prometheus with the shipped rules and intervals, beside the cluster of fault_case.py."""

import json
import os
import subprocess
import time
import urllib.parse

from rig.fault_case import CONTROL, World, fetch, main  # noqa: F401


class Prometheus:
    def __init__(self, case, interval="15s"):
        self.case, self.shown, self.fired = case, None, {}
        targets = [word.removeprefix("http://") for word in case.relay()[1::2]]
        settings = {
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": [os.path.abspath("deploy/prometheus/rules.yml")],
            "scrape_configs": [{"job_name": "sojourn", "static_configs": [{"targets": targets}]}],
        }
        (case.dir / "prometheus.yml").write_text(json.dumps(settings))
        command = [
            "prometheus",
            f"--config.file={case.dir}/prometheus.yml",
            f"--storage.tsdb.path={case.dir}/tsdb",
            "--web.listen-address=127.0.0.1:9090",
        ]
        case.proc["prometheus"] = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        if not case.wait(lambda: fetch("127.0.0.1", "/-/ready", 2, 9090)[0] == 200, 90):
            raise RuntimeError("Prometheus did not start")

    def get(self, route, **parameters):
        path = f"/api/v1/{route}?{urllib.parse.urlencode(parameters)}"
        return json.loads(fetch("127.0.0.1", path, 20, 9090)[1])["data"]

    def query(self, text):
        return [(one["metric"], float(one["value"][1])) for one in self.get("query", query=text)["result"]]

    def firing(self):
        """{summary: name}"""
        alerts = self.get("alerts")["alerts"]
        now = {a["annotations"]["summary"]: a["labels"]["alertname"] for a in alerts if a["state"] == "firing"}
        if now != self.shown:
            print(f"at {time.time() - self.case.t0:.0f} s:", sorted(now), flush=True)
        self.shown = now
        self.fired |= now
        return now

    def until(self, second):
        """Watches up to that second of the traffic. Returns all that fired meanwhile."""
        seen = self.firing().copy()
        while time.time() < self.case.t0 + second:
            time.sleep(min(1, max(0, self.case.t0 + second - time.time())))
            seen |= self.firing()
        return seen


def of_paths(alerts):
    return sorted(text for text, name in alerts.items() if name.startswith(("SojournPath", "SojournWatch")))


def shares(case, collector, **ask):
    """The percentage lost and the p99 in ms, by the final rows of the last 5 minutes."""
    now = int(time.time())
    row = case.rows("paths", collector, start=now - 300, end=now - 5, step="all", state="final", **ask)[0]
    return round(100 * row["lost"] / row["sent"], 2), round(row["delay_us"]["p99"] / 1000, 1)


def leader(case, source, destination):
    """The collector that has counted most of a path."""

    def counted(name):
        start = f'sojourn_path_delivered_packets_total{{src_site="{source}",dst_site="{destination}"'
        lines = fetch(case.ip[name], "/metrics")[1].decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(start))

    return max(case.collectors, key=counted)
