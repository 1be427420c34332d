#!/usr/bin/python3 -B
# bug: rates-5, slow
"""While overloaded collectors thin the sampling, a watched datagram that lost a fragment is called delivered. (P55,
P246, P249)

The collectors share one core with a busy neighbour until they ask for fewer samples. A watched flow sends datagrams
of three fragments, and every fifth loses its second. --control leaves the neighbour out. """
import sys

import collections
import os

from rig.sampled_sites import CONTROL, World, frame, ip, main, network, udp_body, wait_for

SECONDS = 75


def case(cluster):
    world, server = World(SECONDS), ip("10.2.0.9")
    world.stream(
        (ip("10.1.0.1"), server, 30000, 5000), 20000, loss=0.01, far_flow=(ip("198.51.1.1"), server, 1024, 5000)
    )
    flow, torn = (ip("10.1.0.50"), server, 40000, 7002), collections.Counter()
    for n in range(50, 50 * SECONDS):
        body, when = udp_body(flow, world.luck.randbytes(4000)), n / 50 + 0.001
        torn[int(when)] += n % 5 == 0
        for k in range(3):
            piece = frame(flow[0], server, 17, body[1480 * k :][:1480], n, frag=185 * k | 0x2000 * (k < 2))
            world.taps["a-h"].append((when + k * 2e-5, piece))
            if n % 5 or k != 1:
                world.taps["b-h"].append((when + 0.02 + k * 2e-5, piece))
    cluster.start(network(2, extra='[[watch]]\nname = "images"\ndst_port = 7002\n'))
    cores = os.sched_getaffinity(0)

    def place(where):
        for name in "c1", "c2", "c3":
            for thread in map(int, os.listdir(f"/proc/{cluster.named[name].pid}/task")):
                os.sched_setaffinity(thread, where)
                os.setpriority(os.PRIO_PROCESS, thread, 19)

    def overload():
        place({max(cores)})
        neighbour = cluster.spawn("busy", "taskset", "-c", max(cores), sys.executable, "-c", "while True: pass")
        try:
            print(
                *wait_for(
                    lambda: [
                        line
                        for log in cluster.dir.glob("c?.log")
                        for line in log.read_text().splitlines()
                        if "this collector" in line and "sampl" in line
                    ],
                    55,
                )
            )
        finally:
            neighbour.kill()
            place(cores)

    start = cluster.play(world, [] if CONTROL else [(5, overload)])
    rows = cluster.rows("flows", start + 2, start + SECONDS - 1, watch="images", state="final")
    print(
        "the path's rates:",
        dict(collections.Counter(row["one_in"] for row in cluster.rows("paths", start, start + SECONDS))),
    )
    wrong = [row for row in rows if row["delivered"] > 50 - torn[row["time"] - start]]
    for row in wrong[:3]:
        print({key: row[key] for key in ("one_in", "sent", "delivered", "lost", "unknown", "unknown_because")})
    return wrong or not any(row["lost"] for row in rows), (
        f"40 of each second's 50 datagrams arrived whole; {len(wrong)} of {len(rows)} final rows say that "
        "more were delivered, "
        f"{sum(row['delivered'] - 40 for row in wrong)} in all"
    )


main(case)
