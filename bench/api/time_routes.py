#!/usr/bin/env python3
"""Times every route of a running cluster: time_routes.py DIR, where DIR is the folder of `up` or `demo`."""

import http.client
import json
import statistics
import sys
import time
import urllib.parse
from pathlib import Path

REQUESTS = 20


def get(connection: http.client.HTTPConnection, target: str) -> bytes:
    connection.request("GET", target)
    reply = connection.getresponse()
    body = reply.read()
    assert reply.status == 200, body
    return body


def targets(connection: http.client.HTTPConnection) -> dict[str, str]:
    worst = "/api/v1/flows?last=60&step=all&order=loss&limit=100"
    row = json.loads(get(connection, worst))["rows"][0]
    path = urllib.parse.urlencode({name: row[name] for name in ("src_site", "dst_site")})
    flow = urllib.parse.urlencode(row["flow"])
    end = json.loads(get(connection, "/api/v1/status"))["newest_final"] - 3
    carrier = json.loads(get(connection, "/api/v1/paths?last=60&segment=wan&limit=1"))["rows"][0]["carrier"]
    all_flows = "/api/v1/flows?start=0&end=4000000000"
    cursor = json.loads(get(connection, all_flows))["next"] or ""
    return {
        "final paths of 1 s": f"/api/v1/paths?start={end - 1}&end={end}&state=final",
        "final paths of all time": "/api/v1/paths?start=0&end=4000000000&state=final",
        "a site's newest rows": f"/api/v1/paths?start={end}&src_site={urllib.parse.quote(row['src_site'])}",
        "paths by 10 s": f"/api/v1/paths?start={end - 10}&end={end}&step=10&state=final",
        "flows, first page": all_flows,
        "flows, second page": f"{all_flows}&cursor={cursor}",
        "one second of all paths": "/api/v1/paths?last=1&segment=wan&limit=50000",
        "one path's minute": f"/api/v1/paths?last=60&{path}",
        "worst 100 flows of a minute": worst,
        "one flow's minute": f"/api/v1/flows?last=60&{path}&{flow}",
        "the same without its sites": f"/api/v1/flows?last=60&{flow}",
        "stream, first page": "/api/v1/stream?last=5&segment=wan&wait=0",
        "matrix": "/api/v1/matrix",
        "report": "/api/v1/report?format=csv",
        "a carrier's report": "/api/v1/report?" + urllib.parse.urlencode({"carrier": carrier}),
        "incidents": "/api/v1/incidents",
        "a day's matrix": "/api/v1/matrix?last=86400",
        "evidence": f"/api/v1/evidence?start={end - 1}&end={end}&{path}",
        "status": "/api/v1/status",
        "network": "/api/v1/network",
        "metrics": "/metrics",
        "healthz": "/healthz",
    }


def main() -> None:
    collector = json.loads((Path(sys.argv[1]) / "cluster.json").read_text())["collectors"][0]
    connection = http.client.HTTPConnection(collector["api"].removeprefix("http://"))
    print(f"{'route':30}{'median ms':>12}{'max ms':>10}{'bytes':>12}")
    for name, target in targets(connection).items():
        times = []
        for _ in range(REQUESTS):
            began = time.perf_counter()
            size = len(get(connection, target))
            times.append((time.perf_counter() - began) * 1000)
            time.sleep(0.05)
        print(f"{name:30}{statistics.median(times):12.1f}{max(times):10.1f}{size:12}", flush=True)


if __name__ == "__main__":
    main()
