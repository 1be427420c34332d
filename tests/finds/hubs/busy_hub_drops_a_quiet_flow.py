#!/usr/bin/python3 -B
# bug: mason-5, slow, open
"""Under `auto`, a busy hub drops all of a quiet flow. There is no NAT, and much of the loss is `inconclusive`.
--control: a fixed rate."""
from rig.steady_lanes import CONTROL, carry, main, steady, through_hub_c, to_b


def body():
    n, dropped = through_hub_c(seconds=8, one_in=1 if CONTROL else "auto", link_mbps=50), 0
    steady(n, "a-h1 c-h1 c-h2 b-h1", 300)
    for k, t in enumerate(n.times(3000)):
        carry(n, t, "c-h2 b-h1", "10.3.0.5", "10.2.0.5", 30000, 514, n.random.randbytes(64), ident=k)
    for k, t in enumerate(n.times(4)):
        dropped += 1
        carry(n, t, "a-h1 c-h1", "10.1.0.5", "10.2.0.5", 20000, 514, n.random.randbytes(64), ident=k)
    got = to_b(n)
    return got["lost"] < 0.9 * dropped, f"{dropped} were dropped; wan says {got}"


main(body)
