"""The comparison with the truth catches one false row among a cluster's own: on a leg, in multicast, across a NAT."""

import json
import re
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from harness import SOJOURN, sojourn

SCENARIO = """
seconds = 4
one_in = "auto"
sites = {count = 3, link_mbps = 100}
traffic = {packets_per_second = 100, flows = 30, identical_share = 0, loss_share = 0}
via = [{src = "north", dst = "ops", hubs = ["south"]}]
stream = [
    {src = "ops", dst = "@(north|south)", group = 1, dst_port = 5500, per_second = 50},
    {src = "south", dst = "north", dst_port = 5600, per_second = 8000},
]
path = [
    {src = "south", dst = "ops", hop = "egress", rewrite = "nat"},
    {hop = "transit", loss_share = 0.1},
    {src = "south", dst = "north", hop = "wan", loss_share = 0.05},
]
"""


def one_more_lost(row):
    return [row | {"delivered": row["delivered"] - 1, "lost": row["lost"] + 1}]


def one_less_lost(row):
    return [row | {"delivered": row["delivered"] + 1, "lost": row["lost"] - 1}]


def doubled(row):
    return [row | {"sent": row["sent"] + row["delivered"], "delivered": 2 * row["delivered"]}]


def slower(row):
    delay = row["delay_us"]
    return [row | {"delay_us": delay | {name: delay[name] + 500 for name in ("min", "mean", "p50", "p99", "max")}}]


def said_to_be_whole(row):
    return [row | {"one_in": 1}]


def dropped(_row):
    return []


def is_translated(row):
    return (row["src_site"], row["dst_site"], row["segment"]) == ("south", "ops", "egress")


KINDS = {
    "leg": lambda row: row["segment"] == "leg" and row["from"].startswith("south") and not row["flow"],
    "transit": lambda row: row["segment"] == "transit" and row["lost"] and not row["flow"],
    "multicast": lambda row: row["flow"] and row["flow"]["dst_port"] == 5500 and row["one_in"] == 1,
    "nat": lambda row: is_translated(row) and row["flow"] and row["one_in"] == 1,
    "thinned": lambda row: row["flow"] and row["flow"]["dst_port"] == 5600 and row["one_in"] > 1,
    "thinned and lossy": lambda row: KINDS["thinned"](row) and row["lost"],
}
CHANGES = {
    one_more_lost: {"false_loss"},
    doubled: {"double_count", "uneven_sample"},
    slower: {"delay_outside_bound"},
    dropped: {"missing_row", "short_count", "uneven_sample"},
}
PLANTS = [(kind, change, names) for kind in KINDS for change, names in CHANGES.items()]
PLANTS += [("transit", one_less_lost, {"missed_loss"}), ("thinned", said_to_be_whole, {"short_count"})]


@contextmanager
def serving(rows):
    """A stand-in for a collector, which answers from the list as it is at each request."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            url = urlsplit(self.path)
            query = dict(parse_qsl(url.query))
            asked = [
                row
                for row in rows
                if (row["src_site"], row["dst_site"]) == (query["src_site"], query["dst_site"])
                and int(query["start"]) <= row["time"] < int(query["end"])
                and bool(row["flow"]) == url.path.endswith("flows")
            ]
            body = json.dumps({"rows": asked, "next": None, "unavailable": [], "omissions": []}).encode()
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

    class Server(ThreadingHTTPServer):
        request_queue_size = 64

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_one_false_row_of_each_kind_is_caught(start_cluster, tmp_path):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    run = ["--scenario", tmp_path / "scenario.toml"]
    cluster = start_cluster(sojourn("emulate", "network", *run).stdout, 1)
    (collector,) = cluster.collectors
    run += ["--start", int(time.time()) + 6]
    feed = ["--dir", tmp_path / "probes", "--secrets", cluster.dir / "secrets"]
    feeder = cluster.spawn([SOJOURN, "emulate", "feed", *run, *feed, f"--collector=c1={collector['address']}"])

    def wrong_answers(api, *options):
        options += ("--secrets", cluster.dir / "secrets")
        said = sojourn("emulate", "check", *run, "--api", api, "--readers", 0, *options, check=False).stdout
        return set(re.findall(r"[a-z]+_[a-z_]+", re.search("^wrong answers: (.*)", said, re.M)[1]))

    assert wrong_answers(collector["api"]) == set()
    assert feeder.wait(60) == 0
    true_rows = cluster.rows("paths") + cluster.rows("flows")
    told = list(true_rows)
    missed = []
    with serving(told) as api:
        assert wrong_answers(api, "--patience", 0) == set()
        for kind, change, names in PLANTS:
            victim = max(filter(KINDS[kind], true_rows), key=lambda row: (bool(row["delay_us"]), row["delivered"]))
            told[:] = [new for row in true_rows for new in (change(row) if row is victim else [row])]
            if not names & (found := wrong_answers(api, "--patience", 0)):
                missed.append((kind, change.__name__, found))
    assert missed == []
