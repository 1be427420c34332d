"""Faults of the network between collectors."""

import re
import time

from namespaces import run, west_and_east
from players import final_rows, replay
from taps import MS, S, T0, World


def test_collectors_go_on_after_a_firewall_forgets_their_idle_connections(start_cluster):
    world = World({"a": "h1", "b": "h1"})
    for n in range(300):
        world.send(T0 + n * 50 * MS, "a", "b")
    with west_and_east():
        cluster = start_cluster(world.network())
        time.sleep(3)
        ports = " or ".join(f"dport = :{one['address'].split(':')[-1]}" for one in cluster.collectors)
        listed = run("ss", "-HOtni", "state", "established", ports)
        idle = [
            port for port, ms in re.findall(r"^\d+ +\d+ +\S+:(\d+) .*lastsnd:(\d+)", listed, re.M) if int(ms) > 2000
        ]
        assert len(idle) >= 24, listed
        rule = f"tcp sport {{ {', '.join(idle)} }} drop"
        run("nft", f"table inet wall {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}")
        replay(cluster, world)
        rows = final_rows(cluster, T0 + S, T0 + 5 * S)
        assert sum(row["delivered"] for row in rows if row["segment"] == "wan" and not row["flow"]) == 100
