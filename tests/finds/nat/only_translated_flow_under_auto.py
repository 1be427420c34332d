#!/usr/bin/python3 -B
# bug: rates-8, slow
"""Under "auto", a path's only translated flow reads as lost when the far probe thins it more than the near one.
(P1, P202, P214)

One of 200 like flows to a busy site crosses a declared NAT, whose binding never changes. No packet is lost.
--control leaves the NAT out. --analyze uses `analyze` in place of probes and collectors. """
import sys

from rig.sampled_sites import CONTROL, World, analyze, ip, main, network, udp


def case(cluster):
    world, server = World(90), ip("10.2.0.9")
    for n, when in enumerate(world.times(15000)):  # From a third site.
        host = world.luck.randrange(3000)
        world.taps["b-h"].append(
            (when, udp((ip(f"10.3.{host // 250}.{host % 250 + 1}"), server, 30000, 5000), world.luck.randbytes(32), n))
        )
    world.stream((ip("10.1.1.1"), server, 30000, 5000), 10000)
    for n in range(1, 201):
        world.stream(
            (ip(f"10.1.0.{n}"), server, 30000 + n, 5000),
            25,
            far_flow=(ip("198.51.1.1"), server, 2001, 5000) if n == 1 and not CONTROL else None,
        )
    text = network("auto", (2000, 50, 50))
    if "--analyze" in sys.argv:
        rows = [row for row in analyze(world, text, "--rows", "flow") if row["segment"] == "wan"]
    else:
        cluster.start(text)
        start = cluster.play(world)
        rows = cluster.rows("flows", start, start + 90, state="final")
    its = {
        key: sum(row[key] for row in rows if row["flow"]["src"] == "10.1.0.1")
        for key in ("delivered", "lost", "unknown")
    }
    lost, delivered = (sum(row[key] for row in rows) for key in ("lost", "delivered"))
    return (
        lost or not delivered,
        f"all {len(world.truth)} packets arrived; that flow's final rows say {its}, and the others' "
        f"{lost - its['lost']} lost",
    )


main(case)
