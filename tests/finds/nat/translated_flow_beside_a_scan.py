#!/usr/bin/python3 -B
# bug: rates-11, slow
"""As rates-8, beside a scan that makes the near probe thin its whole direction. As the traffic ends, the far probe
keeps a packet of the public name that the near one did not, and the flow reads as lost. --control: no NAT."""
from rig.sampled_sites import CONTROL, World, analyze, ip, main, network, udp


def case(_):
    world, server = World(30), ip("10.2.0.9")
    for n, when in enumerate(world.times(15000)):  # From a third site.
        host = world.luck.randrange(3000)
        flow = (ip(f"10.3.{host // 250}.{host % 250 + 1}"), server, 30000, 5000)
        world.taps["b-h"].append((when, udp(flow, world.luck.randbytes(32), n)))
    for n, when in enumerate(world.times(8000)):
        flow = (ip("10.1.1.1"), server, 1024 + n % 60000, 1 + n // 60000)
        world.send(when, flow, udp(flow, world.luck.randbytes(32), n), None)
    world.stream((ip("10.1.1.1"), server, 30000, 5000), 3000)
    for n in range(1, 201):
        public = (ip("198.51.1.1"), server, 2001, 5000) if n == 1 and not CONTROL else None
        world.stream((ip(f"10.1.0.{n}"), server, 30000 + n, 5000), 25, far_flow=public)
    rows = analyze(world, network("auto", (200, 50, 50)), "--rows", "flow")
    rows = [row for row in rows if row["segment"] == "wan" and row["flow"]["src"] == "10.1.0.1"]
    its = {key: sum(row[key] for row in rows) for key in ("delivered", "lost", "unknown")}
    return its["lost"] or not its["delivered"], f"all of the flow's packets arrived; its rows say {its}"


main(case)
