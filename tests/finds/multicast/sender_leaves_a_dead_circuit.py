#!/usr/bin/python3 -B
# bug: sawyer-7
"""Site b takes two senders of a group by Red, as c does. From 3 s Red drops the group before b, and at 6 s b moves one
sender to Blue, where all of it arrives. c's copies of it are still lost on b's path by Red. --control: Red drops from
9 s. --live: a cluster."""
from rig.group_through_a_hub import ANY, CONTROL, FIRST, SECOND, main, named, network, pim, send, total


def body():
    n = network()
    pim(n, "c-h2", -1.5, [ANY])
    pim(n, "b-h2", -1.5, [named(FIRST), named(SECOND)])
    pim(n, "b-h2", 5.98, [named(SECOND)], [named(FIRST)])
    pim(n, "b-h1", 5.97, [named(FIRST)])

    def is_dropped(t, tap):
        return tap == "b-h2" and t > (9 if CONTROL else 3)

    send(n, FIRST, lambda t: "c-h2 b-h2" if t < 6 else "c-h2 b-h1", is_dropped)
    send(n, SECOND, lambda t: "c-h2 b-h2", is_dropped)
    for way in "a-h1 b-h1", "b-h1 a-h1", "a-h2 b-h2", "b-h2 a-h2":
        n.background(way, pps=15, hops=3)
    rows = [row for row in n.rows() if row["dst_site"] == "b" and row["time"] - n.t0 >= 12]
    got = total(rows, flow=lambda flow: flow["src"] == FIRST)
    assert got["delivered"] > 350
    return got["lost"], f"Blue brought every packet of that sender, and Red owed none; wan says {got}"


main(body)
