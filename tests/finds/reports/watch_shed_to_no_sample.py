#!/usr/bin/python3 -B
# bug: rates-4, slow
"""A watch that a flood thins down to no sample is reported as measured in full, and `met`. (P65, P126, P217)

Four watched flows send 2 packets a second each. A burst of 3 s makes the probes shed, and takes all that they send
meanwhile.
--control gives the sites 2,000 Mb/s, so that nothing is shed. """

from rig.sampled_sites import CONTROL, World, ip, main, network, udp

PORTS = range(7001, 7005)


def case(cluster):
    world, server = World(40), ip("10.2.0.9")
    for n in range(20):
        world.stream((ip(f"10.1.0.{n + 1}"), server, 30000, 5000), 50)
    world.stream((ip("10.1.0.60"), server, 30000, 5000), 200000, begin=19.5, end=22.5, loss=0.1)
    for port in PORTS:
        flow = (ip("10.1.0.50"), server, 40000, port)
        for n in range(1, 80):
            packet = udp(flow, world.luck.randbytes(32), n)
            world.send(n / 2 + 0.1, flow, packet, None if 19.5 <= n / 2 < 22.5 else packet)
    tables = "".join(
        f'[[watch]]\nname = "w{port}"\ndst_port = {port}\n[[sla]]\nwatch = "w{port}"\nmax_loss_percent = 0.1\n'
        for port in PORTS
    )
    cluster.start(network(16, (2000, 2000) if CONTROL else (10, 10), tables))
    start = cluster.play(world)
    header, *lines = cluster.command("report", start + 3, start + 39).splitlines()
    lines = [line for line in (dict(zip(header.split(","), line.split(","))) for line in lines) if line["watch"]]
    keys = "watch", "outcome", "sent", "lost", "loss_high_percent", "coverage_percent", "availability_low_percent"
    for line in lines:
        print({key: line[key] for key in keys})
    met = [line for line in lines if line["outcome"] == "met"]
    return met or len(lines) < len(PORTS), (
        f"each watch lost 6 of 72 packets (8.3%); against 0.1% the report says {[line['outcome'] for line in lines]}"
        + "".join(
            f", with loss at most {line['loss_high_percent']}% and {line['coverage_percent']}% coverage"
            for line in met[:1]
        )
    )


main(case)
