#!/usr/bin/python3 -B
# bug: sawyer-8
"""Site b takes two senders of a group by name on Red. From 3 s Red drops all, and at 6 s b moves one sender to Blue.
The other, which b never pruned, is then `left_group` in place of lost. --control: Red drops from 9 s.
--live: a cluster."""
from rig.group_through_a_hub import CONTROL, FIRST, SECOND, main, named, network, pim, send, total


def body():
    n = network()
    pim(n, "b-h2", -1.5, [named(FIRST), named(SECOND)])
    pim(n, "b-h2", 5.98, prunes=[named(FIRST)])
    pim(n, "b-h1", 5.97, [named(FIRST)])

    def is_dropped(t, tap):
        return tap == "b-h2" and t > (9 if CONTROL else 3)

    send(n, FIRST, lambda t: "b-h2" if t < 6 else "b-h1", is_dropped)
    send(n, SECOND, lambda t: "b-h2", is_dropped)
    rows = [row for row in n.rows() if row["dst_site"] == "b" and row["time"] - n.t0 >= 12]
    got = total(rows, flow=lambda flow: flow["src"] == SECOND)
    return got["lost"] < 350, f"Red dropped about 400 packets of the sender that stays; wan says {got}"


main(body)
