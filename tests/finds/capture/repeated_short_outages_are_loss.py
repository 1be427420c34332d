#!/usr/bin/python3 -B
# bug: mason-3
"""A carrier drops all for 50 ms every 3 s. Each request that arrives is answered, and both taps hear BFD throughout.
Most of the loss is `inconclusive`. --control: no answers."""
from rig.steady_lanes import CONTROL, Net, carry, main, to_b


def body():
    n, dropped = Net(seconds=30), 0
    for k, t in enumerate(n.times(1000)):
        is_down = t > 5 and t % 3.117 < 0.05
        dropped += is_down
        port, way = 20000 + k % 5, "a-h1" if is_down else "a-h1 b-h1"
        carry(n, t, way, "10.1.0.10", "10.2.0.10", port, 5000, n.random.randbytes(64), ident=k)
        if not is_down and not CONTROL:
            carry(n, t + 0.0055, "b-h1 a-h1", "10.2.0.10", "10.1.0.10", 5000, port, n.random.randbytes(64), ident=k)
    got = to_b(n)
    return got["lost"] < dropped / 2, f"{dropped} were dropped; wan says {got}"


main(body)
