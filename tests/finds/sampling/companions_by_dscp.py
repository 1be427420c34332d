#!/usr/bin/python3 -B
# bug: rates-6, slow
"""Rows by DSCP leave out `companions`, so their 95% ranges miss the truth most of the time. (P65, P219)

An IPv6 host sends bare ACKs of class 10 in bursts of 20 with one timestamp, and 5% of the bursts are lost. A thin
flow has class 0.
--control leaves that flow out, so that the path has one class. """

import collections

from rig.sampled_sites import CONTROL, World, ip, main, network, tcp


def case(cluster):
    world, flow = World(40), (ip("2001:db8:1::1"), ip("2001:db8:2::1"), 40000, 443)
    for n, when in enumerate(world.times(200)):
        is_lost = world.luck.random() < 0.05
        for k in range(20):
            packet = tcp(flow, 1, (20 * n + k) * 2880, b"", (int(when * 1000), n), dscp=10)
            world.send(when + k * 4e-5, flow, packet, None if is_lost else packet, dscp=10)
    fates = collections.defaultdict(list)
    for when, _, _, delay, _ in world.truth:
        fates[int(when)].append(delay is None)
    if not CONTROL:
        world.stream((ip("10.1.0.1"), ip("10.2.0.9"), 30000, 5000), 100)
    cluster.start(network(16))
    start = cluster.play(world)
    classes = [row for row in cluster.rows("paths", start + 2, start + 39, by="dscp") if row["dscp"] == 10]
    flows = [row for row in cluster.rows("flows", start + 2, start + 39) if row["flow"]["dscp"] == 10]

    def misses(row):
        (low, high), lost = row["loss_interval"] or (0, 1), fates[row["time"] - start]
        return not low <= sum(lost) / len(lost) <= high

    missed = sum(map(misses, classes))
    return missed > len(classes) / 4 or len(classes) < 30, (
        f"the class's 95% range misses its true loss in {missed} of {len(classes)} seconds; "
        f"that of its only flow, from the same samples, in {sum(map(misses, flows))}"
    )


main(case)
