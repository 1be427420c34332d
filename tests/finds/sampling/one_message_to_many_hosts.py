#!/usr/bin/python3 -B
# bug: rates-7, slow
"""One message that is sent to many hosts is sampled for all or none, but counts as independent samples. (P65, P47,
P210)

A server sends 200 messages a second, each to 50 hosts over IPv4, and 5% of those bursts are lost. The rate is
"auto".
--ipv6 uses IPv6, and 1 in 16 on fast links. --control gives each host other data. """
import sys

import collections

from rig.sampled_sites import CONTROL, World, ip, main, network, udp

IPV6 = "--ipv6" in sys.argv


def case(cluster):
    world = World(40)
    flows = [
        (ip("2001:db8:1::1"), ip(f"2001:db8:2::{n}"), 4000, 5000)
        if IPV6
        else (ip("10.1.0.1"), ip(f"10.2.0.{n}"), 4000, 5000)
        for n in range(1, 51)
    ]
    for n, when in enumerate(world.times(200)):
        data, is_lost = world.luck.randbytes(40), world.luck.random() < 0.05
        for k, flow in enumerate(flows):
            packet = udp(flow, world.luck.randbytes(40) if CONTROL else data, 50 * n + k)
            world.send(when + k * 1e-5, flow, packet, None if is_lost else packet)
    fates = collections.defaultdict(list)
    for when, _, _, delay, _ in world.truth:
        fates[int(when)].append(delay is None)
    cluster.start(network(16) if IPV6 else network("auto", (20, 20)))
    start = cluster.play(world)
    rows = cluster.rows("paths", start + 2, start + 39)

    def misses(row):
        (low, high), lost = row["loss_interval"] or (0, 1), fates[row["time"] - start]
        return not low <= sum(lost) / len(lost) <= high and not row["unknown_because"]

    missed = sum(map(misses, rows))
    return missed > len(rows) / 4 or len(rows) < 30, (
        f"the path's 95% range misses the true loss, with no reason given, in {missed} of {len(rows)} seconds; "
        f"{sum(bool(row['unknown_because']) for row in rows)} others are called blind, and "
        f"{sum('companions' in row for row in rows)} have companions"
    )


main(case)
