#!/usr/bin/python3 -B
# bug: rates-10, slow
"""A whole datagram is called lost if a torn one with the same first bytes has the same stamp. (P1, P55)

A server sends each fragmented message to two hosts, and the taps stamp each such burst with one microsecond. Only
the first host's datagrams ever lose a fragment. --control puts the two 2 microseconds apart. """

from rig.sampled_sites import CONTROL, World, frame, ip, main, network, udp_body


def case(cluster):
    world = World(12)
    for n in range(50, 550):
        data = world.luck.randbytes(2000)
        for host in 1, 2:
            flow, when = (ip("10.1.0.1"), ip(f"10.2.0.{host}"), 40000, 7002), n / 50 + 0.001 + host * 2e-6 * CONTROL
            for k in 0, 1:
                piece = frame(
                    *flow[:2], 17, udp_body(flow, data)[1480 * k :][:1480], 2 * n + host, frag=185 * k or 0x2000
                )
                world.taps["a-h"].append((when, piece))
                if not (host == 1 and k == 1 and n % 10 == 0):
                    world.taps["b-h"].append((when + 0.02, piece))
    cluster.start(network(1))
    start = cluster.play(world)
    rows = cluster.rows("flows", start, start + 12, state="final")
    lost = [sum(row["lost"] for row in rows if row["flow"]["dst"] == f"10.2.0.{host}") for host in (1, 2)]
    return (
        lost[1] or not lost[0],
        f"the two hosts lost 50 and 0 of 500 datagrams; final rows say {lost[0]} and {lost[1]}",
    )


main(case)
