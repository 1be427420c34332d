#!/usr/bin/python3
# bug: rigger-2, slow
"""One in 11 of a flow's packets takes a tunnel between the sites' own addresses, which ends between the far hand-off
and the far edge. The WAN drops half of those, and all others reach the far edge. `ingress` has final loss.
--control: the WAN drops nothing."""
import sys
import tempfile
import traceback
from pathlib import Path

from harness import Cluster
from known_traffic import START
from test_report import CASES, Traffic, network_of
from test_tunnelled_watch import in_a_tunnel


def shows(folder):
    cases = {"t": CASES["tunnel"]}
    traffic = Traffic(cases)
    for tick in range(1000):
        traffic.send("t", tick / 50 + 0.005)
        if tick % 20 < 2:
            inner = traffic.packet("t")
            outer = in_a_tunnel(inner, (0, 1))
            is_dropped = tick % 2 and "--control" not in sys.argv
            way = [("a-e1", -0.0001, inner), ("a-h1", 0, outer), ("b-h1", 0.02, outer), ("b-e1", 0.0201, inner)]
            for probe, later, packet in way[: 2 if is_dropped else 4]:
                traffic.see(f"t-{probe}", tick / 50 + 0.007 + later, packet)
    cluster = Cluster(folder, network_of(cases, "sla = [{max_loss_percent = 1}]\n"), 1)
    try:
        cluster.start()
        traffic.play(cluster, 0, 20)
        rows = cluster.rows(start=START, end=START + 20, step="all", state="final")
    finally:
        cluster.stop()
    for row in rows:
        print(row["segment"], *(f"{name}={row[name]}" for name in ("sent", "lost", "unknown", "unknown_because")))
    (ingress,) = [row for row in rows if row["segment"] == "ingress"]
    return ingress["lost"] > 0


try:
    with tempfile.TemporaryDirectory() as name:
        code = int(shows(Path(name)))
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
