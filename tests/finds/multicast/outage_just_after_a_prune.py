#!/usr/bin/python3 -B
# bug: thatcher-15
"""Site b has joined two senders of a group by name, and prunes one at 5 s. From 8 s on the carrier drops the other,
and all of that outage is `left_group`. --control: it begins at 12 s. --live: a cluster."""
from rig.group_on_two_circuits import FIRST, SECOND, named, network, pim, send
from rig.flapping_taps import CONTROL, main, total


def body():
    n = network(seconds=26)
    for tap in "b-h1", "c-h1":
        pim(n, tap, -1.5, [named(FIRST), named(SECOND)])
    pim(n, "b-h1", 4.98, prunes=[named(FIRST)])
    send(n, FIRST, lambda t: "c-h1 b-h1" if t < 5 else "c-h1")
    send(n, SECOND, lambda t: "c-h1 b-h1", lambda t, tap: tap == "b-h1" and t > (12 if CONTROL else 8))
    rows = [row for row in n.rows() if row["dst_site"] == "b" and row["time"] - n.t0 >= 14]
    got = total(rows, flow=lambda flow: flow["src"] == SECOND)
    assert got["sent"] > 500
    return got["lost"] < 0.99 * got["sent"], f"every packet of the wanted sender was dropped; wan says {got}"


main(body)
