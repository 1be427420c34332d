#!/usr/bin/python3 -B
# bug: rates-2, slow
"""When a probe sheds under a fixed rate, a UDP stream with constant data and a counting IP ID is kept wholly or not
at all, and the path's row does not say so. (P65, P84, P126)

Half of the path's 16,000 packets a second are such a stream, which loses 20%. At 1 in 2 they pass the default 10
Mb/s link's budget.
--control gives the sites 2,000 Mb/s, so that nothing is shed. """

from rig.sampled_sites import CONTROL, World, ip, main, network


def case(cluster):
    world = World(25)
    for n in range(20):
        world.stream((ip(f"10.1.0.{n + 1}"), ip("10.2.0.9"), 30000 + n, 5000), 400)
    world.stream((ip("10.1.0.50"), ip("10.2.0.9"), 40000, 5201), 8000, loss=0.2, data=bytes(range(64)))
    cluster.start(network(2, (2000, 2000) if CONTROL else (10, 10), "[[sla]]\nmax_loss_percent = 1\n"))
    start = cluster.play(world)
    fates = [delay is None for when, _, _, delay, _ in world.truth if 3 <= when < 24]
    truth = sum(fates) / len(fates)
    (row,) = cluster.rows("paths", start + 3, start + 24, step="all")
    header, line = cluster.command("report", start + 3, start + 24).splitlines()[:2]
    report = dict(zip(header.split(","), line.split(",")))
    low, high = row["loss_interval"] or (0, 1)
    is_far_off = not low - 0.02 <= truth <= high + 0.02
    return is_far_off and not row["unknown_because"] or report["outcome"] == "met" or not row["delivered"], (
        f"true loss {truth:.1%}; the final row has {row['lost']} lost of {row['sent']} at up to 1 in "
        f"{row['one_in']}, a range of {low:.2%} to {high:.2%} "
        f"and the reasons {row['unknown_because']}; against 1% the report says {report['outcome']}, with "
        f"{report['coverage_percent']}% coverage"
    )


main(case)
