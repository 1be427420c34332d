#!/usr/bin/python3 -B
# bug: sawyer-2
"""Site b takes one sender of a group by Red and another by Blue, and c takes both by Blue. b's probe on Blue is off.
From 7 s, Red drops all. Soon Red has no row in `wan`, and its packets are unknown on Blue. --control: no probe is off.
--live: a cluster."""
from rig.group_through_a_hub import (
    CONTROL,
    FIRST,
    SECOND,
    main,
    named,
    network,
    of,
    pass_on_to_the_edge,
    pim,
    send,
    stop,
)


def body():
    n = network(seconds=24, edge="b-e1")
    pim(n, "b-h2", -1.5, [named(FIRST)])
    pim(n, "b-h1", -1.5, [named(SECOND)])
    pim(n, "c-h1", -1.5, [named(FIRST), named(SECOND)])
    send(n, FIRST, lambda t: "c-h1 b-h2", lambda t, tap: tap == "b-h2" and t > 7)
    send(n, SECOND, lambda t: "c-h1 b-h1")
    pass_on_to_the_edge(n)
    if not CONTROL:
        stop(n, "b-h1")
    got = of([row for row in n.rows() if row["time"] - n.t0 >= 14], "wan", "a-h2")
    return got["lost"] < 450, f"Red dropped about 500 packets between two sound taps; its wan says {got}"


main(body)
