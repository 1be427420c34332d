#!/usr/bin/python3 -B
# bug: rates-9, slow
"""Under "auto", packets whose data a NAT's helper edits are lost, though both probes report every packet of the
flow. (P1, P49)

Every fifth segment of an FTP control connection is a PORT command, in which the NAT puts its own address. Faster
flows share the path. No packet is lost. --control gives the sites 2,000 Mb/s, so that those are not thinned.
--analyze uses `analyze`. """
import sys

from rig.sampled_sites import CONTROL, World, analyze, ip, main, network, tcp


def case(cluster):
    world, server, public = World(25), ip("10.2.0.9"), ip("198.51.1.1")
    for n in range(1, 21):
        world.stream((ip(f"10.1.0.{n}"), server, 30000, 5000), 100, far_flow=(public, server, 1024 + n, 5000))
    inside, outside, numbers = (ip("10.1.0.31"), server, 40000, 21), (public, server, 2000, 21), [1, 1]
    for n, when in enumerate(world.times(5), 1):
        frames = []
        for side, (flow, address) in enumerate([(inside, b"10,1,0,31"), (outside, b"198,51,1,1")]):
            line = b"PORT %s,200,%d\r\n" % (address, n) if n % 5 == 0 else b"SIZE file%d\r\n" % n
            frames.append(tcp(flow, numbers[side], 30 * n, line, (int(when * 1000), n), n))
            numbers[side] += len(line)
        world.send(when, inside, *frames)
    text = network("auto", (2000, 2000) if CONTROL else (10, 10))
    if "--analyze" in sys.argv:
        rows = [row for row in analyze(world, text, "--rows", "flow") if row["segment"] == "wan"]
    else:
        cluster.start(text)
        start = cluster.play(world)
        rows = cluster.rows("flows", start, start + 25, state="final")
    ftp = [row for row in rows if row["flow"]["dst_port"] == 21]
    its = {key: sum(row[key] for row in ftp) for key in ("delivered", "lost", "unknown")}
    lost, delivered = (sum(row[key] for row in rows) for key in ("lost", "delivered"))
    return (
        lost or not delivered,
        f"all {n} segments arrived, {n // 5} of them edited; their final rows say {its}, at 1 in "
        f"{sorted({row['one_in'] for row in ftp})}",
    )


main(case)
