"""Graphs of taps (random_ways.py, from tests/system), run through `analyze` or through a cluster with real probes."""
import sys
import time
import subprocess
import traceback

import harness
from collections import Counter, defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

from random_ways import GROUP, Graph, SECONDS, counts_of
from taps import S, T0

CONTROL = "--control" in sys.argv


def graph_of(taps, receivers="b", mbps=2000, **via):
    circuits = dict(tap.partition(":")[::2] for tap in taps.split())
    g = Graph({s: list(via.get(s, "")) for s in sorted({t[0] for t in circuits})}, circuits, list(receivers))
    network = g.network
    g.network = lambda: network().replace("link_mbps = 2000", f"link_mbps = {mbps}")
    if mbps != 2000:  # A file has a budget only under the default sampling.
        sized = g.network
        g.network = lambda: sized().replace("one_in = 1\n", 'one_in = "auto"\n')
    return g


def send(g, way_at, to=GROUP, rate=30, source="a"):
    taken = Counter()

    def at(second):
        way = way_at(second)
        taken[way] += 1
        return [b.split() for b in way.split(",")]

    g.flow(source, to, rate, at)
    return taken


def table(rows, to="b"):
    total = defaultdict(Counter)
    for r in rows:
        if (r["src_site"], r["dst_site"]) == ("a", to) and not r.get("flow") and 0 <= r["time"] - T0 // S < SECONDS:
            total[r["segment"], r["from"]] += counts_of(r) + Counter(
                {"not_final": int(r.get("state", "final") != "final")}
            )
    for key in sorted(total):
        print("  ", key, dict(total[key]))
    return total


def cluster(g, off=(), programs={}, wait=15):
    """Each probe reads its capture, but those that are `off`. Gives the rows once all are final, or after `wait` s."""
    with TemporaryDirectory() as folder:
        folder = Path(folder)
        g.write(folder)
        c = harness.Cluster(folder, g.network(), 1)
        spawn = c.spawn
        c.spawn = lambda command: spawn(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            c.start()
            for name, program in programs.items():
                c.process(name)["command"][0] = program
            for p in [c.run(t, "--read", folder / f"{t}.pcap") for t in g.taps if t not in off]:
                assert p.wait(90) == 0, p.args
            end = time.time() + wait
            while True:
                time.sleep(3)
                rows = c.rows(start=T0 // S, end=T0 // S + SECONDS)
                if time.time() > end or (rows and all(r["state"] == "final" for r in rows)):
                    break
            print("   waiting for", {str(w) for r in rows for w in r.get("waiting_for") or ()})
            assert rows
            return rows
        finally:
            c.stop()


def main(shows):
    try:
        code = int(bool(shows()))
    except Exception:
        traceback.print_exc()
        code = 2
    print(["holds", "BUG", "harness failed"][code])
    sys.exit(code)
