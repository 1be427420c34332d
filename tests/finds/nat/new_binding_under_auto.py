#!/usr/bin/python3 -B
# bug: rates-3, slow
"""Under "auto", a flow whose NAT binding changes has delivered packets called lost. (P1, P202, P214)

200 flows cross a declared NAT to a busy site, and each gets a new public port once. No packet is lost.
--control keeps the ports. --analyze uses `analyze` in place of probes and collectors.
"""
import sys

from rig.sampled_sites import CONTROL, World, analyze, ip, main, network, udp


def case(cluster):
    world, server = World(25), ip("10.2.0.9")
    for n, when in enumerate(world.times(15000)):  # From a third site.
        host = world.luck.randrange(3000)
        world.taps["b-h"].append(
            (when, udp((ip(f"10.3.{host // 250}.{host % 250 + 1}"), server, 30000, 5000), world.luck.randbytes(32), n))
        )

    def public(port):
        return (ip("198.51.1.1"), server, port, 5000)

    world.stream((ip("10.1.1.1"), server, 30000, 5000), 10000, far_flow=public(1024))
    for n in range(1, 201):
        flow, change = (ip(f"10.1.0.{n}"), server, 30000 + n, 5000), world.luck.uniform(7, 22)
        world.stream(flow, 50, far_flow=public(2000 + n), end=change)
        world.stream(flow, 50, far_flow=public((2000 if CONTROL else 3000) + n), begin=change)
    text = network("auto", (50, 50, 50))
    if "--analyze" in sys.argv:
        rows = [row for row in analyze(world, text, "--rows", "flow") if row["segment"] == "wan"]
    else:
        cluster.start(text)
        start = cluster.play(world)
        rows = cluster.rows("flows", start, start + 25, state="final")
    total = {key: sum(row[key] for row in rows) for key in ("delivered", "lost", "unknown")}
    flows = {row["flow"]["src"] for row in rows if row["lost"]}
    return (
        total["lost"] or not total["delivered"],
        f"all {len(world.truth)} packets arrived; final flow rows say {total}, with loss in {len(flows)} of 201 flows",
    )


main(case)
