#!/usr/bin/python3
# bug: rigger-1, slow
"""One in 11 of a watch's packets runs in a tunnel between the sites' own addresses, and half of those are lost. The
edge taps name no clock. The watch lost 4.5% against a limit of 1%, and its line is `met` at 100% coverage.
--control: the edge taps have declared clocks."""
import re
import sys
import tempfile
import traceback
from dataclasses import replace
from pathlib import Path

from harness import Cluster
from known_traffic import START
from test_report import CASES, Traffic, network_of
from test_tunnelled_watch import WATCH, in_a_tunnel


def shows(folder):
    cases = {"t": CASES["tunnel"]}
    network, traffic = network_of(cases, WATCH), Traffic(cases)
    if "--control" not in sys.argv:
        network = re.sub(r'(position = "edge"\n)clock.*\n', r"\1", network)
    for tick in range(1000):
        traffic.send("t", tick / 50 + 0.005)
        if tick % 20 < 2:
            inner = replace(traffic.packet("t"), src_port=5001)
            outer = in_a_tunnel(inner, (0, 1))
            way = [("a-e1", -0.0001, inner), ("a-h1", 0, outer), ("b-h1", 0.02, outer), ("b-e1", 0.0201, inner)]
            for probe, later, packet in way[: 2 if tick % 2 else 4]:
                traffic.see(f"t-{probe}", tick / 50 + 0.007 + later, packet)
    cluster = Cluster(folder, network, 1)
    try:
        cluster.start()
        traffic.play(cluster, 0, 20)
        period = {"start": START, "end": START + 20}
        for row in cluster.rows(**period, step="all"):
            print(row["segment"], *(f"{name}={row[name]}" for name in ("sent", "lost", "unknown")))
        (line,) = [line for line in cluster.get("report", **period)["lines"] if line["watch"]]
    finally:
        cluster.stop()
    print(f"50 of the watch's 1100 packets were lost; it is {line['outcome']} at {line['coverage_percent']}% coverage")
    return line["outcome"] == "met"


try:
    with tempfile.TemporaryDirectory() as name:
        code = int(shows(Path(name)))
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
